// `tidewire-lab testnet --play`.

import assert from "node:assert/strict";
import { it } from "node:test";
import { checkLooks, launch, open, shows } from "./harness.mjs";

it("a payment spreads, waits at a cut and for a dead node, and then reaches them", async (test) => {
  const network = launch(test, "tidewire-lab", "testnet", "--play", "--port=0", "--nodes=8", "--data-dir={folder}");
  const [, url] = await network.says(/^Play at (\S+)/);
  const addresses = network.lines.flatMap((line) => line.match(/^ +\d+ .*(http:\S+)/)?.[1] ?? []);
  assert.equal(addresses.length, 8);
  const { page, assertFaultless } = await open(test, url);
  const click = (name) => page.getByRole("button", { name }).first().click();
  const { nodes } = await (await fetch(`${url}state`)).json();
  const near = nodes.filter((node) => node.is_east === nodes[0].is_east).length;

  /** A node on a crowded machine may be busy, and then one clicks again. */
  async function pay(number) {
    const answered = () => page.waitForResponse(/\/pay$/);
    while (!(await Promise.all([answered(), click("Send a payment to node 0")]))[0].ok());
    await shows(page, "#payments tr.chosen", new RegExp(`Payment ${number}`));
  }
  await pay(1);
  await shows(page, "#verdict", /At all 8 nodes in \d/);
  assert.equal(await page.locator(".node.holds").count(), 8);

  await click("Cut the network");
  await shows(page, "#controls", "Heal the network");
  await pay(2);
  await shows(page, "#verdict", new RegExp(`At ${near} of 8 nodes.*cannot cross the cut`));
  await checkLooks(page, "cut");
  await page.waitForTimeout(2000);
  assert.equal(await page.locator(".node.holds").count(), near);
  await click("Heal the network");
  await shows(page, "#verdict", "At all 8 nodes");

  await click("Node 7, ");
  await click("Kill node 7");
  await shows(page, "#nodes tr", /Node 7.*down/);
  await click("Node 0, ");
  await pay(3);
  await shows(page, "#verdict", /At 7 of 8 nodes.*when you start it again/);
  await click("Node 7, ");
  await click("Start node 7");
  await shows(page, "#verdict", "At all 8 nodes");
  assertFaultless();

  const post = async (path, headers) => (await fetch(url + path, { method: "POST", headers })).status;
  assert.deepEqual([await post("cut", { Origin: "https://a.example" }), await post("nodes/8/kill")], [403, 404]);
  await page.goto(addresses[7]);
  await shows(page, "#verdict h2", /^Ready$/);
  await network.stop("SIGINT");
  await assert.rejects(fetch(`${addresses[0]}healthz`));
});
