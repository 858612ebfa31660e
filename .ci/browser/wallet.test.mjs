// `examples/wallet.html`, served from another origin than the nodes'.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { describe, it } from "node:test";
import { open, pause, shows, startNode } from "./harness.mjs";

/** Returns its origin. */
async function serveWallet(test) {
  const html = readFileSync(new URL("../../examples/wallet.html", import.meta.url));
  const server = createServer((_, response) => response.setHeader("Content-Type", "text/html").end(html));
  await once(server.listen(0, "127.0.0.1"), "listening");
  test.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

const openWallet = (test, origin, ...nodes) => open(test, `${origin}/?${nodes.map((node) => `node=${new URL(node.url).origin}`).join("&")}`);

async function pay(page, payment) {
  await page.getByLabel("Payment").fill(payment);
  await page.getByRole("button", { name: "Pay" }).click();
}

describe("a wallet in a browser", { concurrency: true }, () => {
  it("pays, sees payments arrive, and misses none when its node dies", async (test) => {
    const origin = await serveWallet(test);
    const spare = await startNode(test, `--api-allow-origin=${origin}`, "--listen=127.0.0.1:0");
    const node = await startNode(test, `--api-allow-origin=${origin}`, `--seed=${spare.listen}`);
    const { page } = await openWallet(test, origin, node, spare);
    await shows(page, "#following", "Following");
    await pay(page, "Ada pays Ben 10 €");
    await shows(page, "#sent li", "Ada pays Ben 10 € accepted, and relayed");
    await shows(page, "#arrived li", "Ada pays Ben 10 €");

    // The page cannot reach the spare node until the next payment is there, so that one is not new to it.
    let reconnect;
    const held = new Promise((resolve) => (reconnect = resolve));
    await page.route(`${spare.url}**`, (route) => held.then(() => route.continue()));
    await node.stop("SIGKILL");
    execFileSync("tidewire", ["submit", "--quiet", `--api=${spare.url}`], { input: "Cy pays Ada 4" });
    reconnect();
    await shows(page, "#arrived li", "Cy pays Ada 4");
    assert.equal(await page.locator("#arrived li").count(), 2);
    if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/wallet.png` });
  });

  // The nodes have no link, as if the first had died before it could relay any of it.
  it("sends a whole chain again when its node dies with it", async (test) => {
    const origin = await serveWallet(test);
    const [node, spare] = [await startNode(test, "--api-allow-origin=*"), await startNode(test, "--api-allow-origin=*")];
    const { page } = await openWallet(test, origin, node, spare);
    // A lone node would wait 10 s for a receipt, and the page would then try the spare one.
    await page.route(`${node.url}v1/batches*`, async (route) => {
      const answer = await (await route.fetch({ url: `${node.url}v1/batches` })).json();
      await route.fulfill({ json: { results: [{ ...answer.results[0], relayed: true }] }, headers: { "Access-Control-Allow-Origin": "*" } });
    });
    await page.getByLabel("It spends the change").check();
    for (let link = 0; link < 5; link++) {
      await pay(page, `link ${link}`);
      await shows(page, "#sent li", `link ${link} accepted`);
    }
    await page.unrouteAll();
    await node.stop("SIGKILL");
    await pay(page, "the next");
    await shows(page, "#arrived li", "the next");
    assert.equal((await (await fetch(`${spare.url}v1/status`)).json()).transactions, 6);
  });

  it("names a parent whose answer is still on its way", async (test) => {
    const node = await startNode(test, "--api-allow-origin=*");
    const { page } = await openWallet(test, await serveWallet(test), node);
    let release;
    const released = new Promise((resolve) => (release = resolve));
    await page.route(`${node.url}v1/batches*`, async (route) => {
      const answer = await (await route.fetch({ url: `${node.url}v1/batches` })).json();
      await released;
      await route.fulfill({ json: { results: [{ ...answer.results[0], relayed: true }] }, headers: { "Access-Control-Allow-Origin": "*" } });
    });
    await page.getByLabel("It spends the change").check();
    await pay(page, "the parent");
    await pay(page, "the child");
    release();
    await shows(page, "#sent li", "the child accepted");
    const { admissions } = await (await fetch(`${node.url}v1/admissions/page?bodies=true`)).json();
    assert.equal(Buffer.from(admissions[1].body, "base64").subarray(10, 50).toString("hex"), admissions[0].id);
  });

  it("needs no code of its own to go on following when a node is not ready", async (test) => {
    const other = await startNode(test);
    let cursor = "";
    for (; !cursor.includes("~"); await pause()) cursor = (await (await fetch(`${other.url}v1/admissions/page`)).json()).next;
    const { page } = await openWallet(test, await serveWallet(test), other);
    // For its first 5 s, a node that has yet to reach its seed takes over no other node's follower.
    const node = await startNode(test, "--api-allow-origin=*", "--seed=127.0.0.1:1");
    const follow = (url) =>
      new Promise((resolve) => {
        const events = new EventSource(url);
        events.addEventListener("heartbeat", () => resolve("it follows"));
        events.addEventListener("error", () => events.readyState === EventSource.CLOSED && resolve("it has given up"));
      });
    assert.equal(await page.evaluate(follow, `${node.url}v1/admissions/events?after=${cursor}`), "it follows");
  });

  it("says when a payment has not left its node", async (test) => {
    const origin = await serveWallet(test);
    const { page } = await openWallet(test, origin, await startNode(test, "--api-allow-origin=*"));
    await pay(page, "Ada pays Ben 10");
    await shows(page, "#sent li", "accepted, but no peer is known to have it");
  });

  it("leaves a node that is cut off", async (test) => {
    const origin = await serveWallet(test);
    const [cutOff, sound] = [await startNode(test, "--api-allow-origin=*", "--seed=127.0.0.1:1"), await startNode(test, "--api-allow-origin=*")];
    const { page } = await openWallet(test, origin, cutOff, sound);
    await shows(page, "#following", `Following ${new URL(sound.url).origin}`);
  });

  it("stamps nothing by a clock that no other confirms", async (test) => {
    const [origin, node] = [await serveWallet(test), await startNode(test, "--api-allow-origin=*")];
    const { page } = await openWallet(test, origin, node);
    await page.clock.setSystemTime(Date.now() + 3 * 3_600_000);
    await pay(page, "Ada pays Ben 10");
    await shows(page, "#sent li", "nothing confirms the node's clock");
    assert.equal((await (await fetch(`${node.url}v1/status`)).json()).transactions, 0);
  });

  it("can neither pay nor read from an origin that is not allowed", async (test) => {
    const [origin, node] = [await serveWallet(test), await startNode(test, "--api-allow-origin=https://wallet.example")];
    const { page } = await openWallet(test, origin, node);
    await pay(page, "Ada pays Mallory 10");
    await shows(page, "#sent li", `does not allow ${origin}`);
    await shows(page, "#following", "No answer");
    // A page may send this without asking first.
    await page.evaluate(async (url) => {
      const body = new Uint8Array([1, ...new Uint8Array(9)]);
      new DataView(body.buffer).setBigUint64(1, BigInt(Date.now()));
      await fetch(url, { method: "POST", mode: "no-cors", body }).catch(() => {});
    }, `${node.url}v1/transactions`);
    assert.equal((await (await fetch(`${node.url}v1/status`)).json()).transactions, 0);
  });
});
