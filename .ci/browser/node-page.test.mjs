// The page that every node serves at `/`.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { describe, it } from "node:test";
import { checkLooks, open, pause, shows, startNode } from "./harness.mjs";

/** Submits so many of this size, stamped so long ago. Returns how many were accepted. */
async function submit(node, count, size, ageMs = 0) {
  const member = () => {
    const bytes = randomBytes(4 + size);
    bytes.writeUInt32BE(size);
    bytes.writeBigUInt64BE(BigInt(Date.now() - ageMs), 5);
    [bytes[4], bytes[13]] = [1, 0];
    return bytes;
  };
  const response = await fetch(`${node.url}v1/batches`, { method: "POST", body: Buffer.concat(Array.from({ length: count }, member)) });
  return ((await response.json()).results ?? []).filter((result) => result.code === "accepted").length;
}

/** Calls `step` again and again until `done` has settled. */
async function repeatUntil(done, step) {
  let isDone = false;
  done.finally(() => (isDone = true)).catch(() => {});
  while (!isDone) await Promise.all([step(), pause()]);
  return done;
}

describe("a node's page", { concurrency: true }, () => {
  it("shows peers, traffic and delivery as they change, and says when the node has gone", async (test) => {
    const listener = await startNode(test, "--listen=127.0.0.1:0");
    const node = await startNode(test, `--peer=${listener.listen}`);
    const { page, assertFaultless } = await open(test, node.url);
    await shows(page, "#verdict h2", /^Ready$/);
    await shows(page, "#peers tr", new RegExp(`${listener.listen}.*out.*upstream.*pinned.*\\d+ ms`));
    await shows(page, "#figures", "nothing has come lately");

    await repeatUntil(shows(page, "#traffic tr", /^transactions.*bit\/s.*\d\d\d\.\d B/), () => submit(listener, 100, 400, 40_000));
    await shows(page, "#figures", "half of them ≤ 120 s");
    await checkLooks(page, "node");

    await listener.stop("SIGKILL");
    await shows(page, "#verdict", /Not ready.*The node has no peer.*no link to its pinned peer/);
    await node.stop("SIGKILL");
    await shows(page, "#verdict", /No answer.*What is shown below is \d+s old/);
    assertFaultless();
  });

  it("shows how far a catch-up has come", async (test) => {
    const listener = await startNode(test, "--listen=127.0.0.1:0", "--max-upload=100kB");
    // They reach it from a peer, so that it has no submissions of its own to hand on.
    const origin = await startNode(test, `--seed=${listener.listen}`, "--no-discovery");
    const held = async (node) => (await (await fetch(`${node.url}v1/status`)).json()).transactions;
    for (let accepted = 0; accepted < 30_000; await pause()) accepted += await submit(origin, 1000, 400, 10_000 + accepted);
    while ((await held(listener)) < 30_000) await pause();
    const { page, assertFaultless } = await open(test, (await startNode(test, `--seed=${listener.listen}`)).url);
    await shows(page, "#verdict", /[1-9]\d?%: [\d,]+ of [\d,]+ fetched in .*, about .* left/);
    await checkLooks(page, "catch-up");
    assertFaultless();
  });

  it("says why a node is busy", async (test) => {
    const node = await startNode(test, "--max-pool-size=4MiB");
    const { page } = await open(test, node.url);
    await repeatUntil(shows(page, "#verdict", /Busy.*the pool has reached its largest size/), () => submit(node, 10, 20_000));
  });

  it("says that nobody can dial a listener, as its log does", async (test) => {
    const seed = await startNode(test, "--listen=127.0.0.1:0", "--outbound=0");
    const node = await startNode(test, `--seed=${seed.listen}`, "--listen=127.0.0.1:0", "--advertise=127.0.0.1:1");
    const { page } = await open(test, node.url);
    await shows(page, "#verdict", /needs a look.*Peers cannot dial it at 127.0.0.1:1\./);
    await node.says(/peers cannot dial this node/);
  });

  it("asks for the token, and shows nothing without it", async (test) => {
    const [folder, token] = [mkdtempSync(`${tmpdir()}/tidewire-`), randomBytes(16).toString("hex")];
    test.after(() => rmSync(folder, { recursive: true }));
    writeFileSync(`${folder}/token`, token);
    const { page, assertFaultless } = await open(test, (await startNode(test, `--api-token-file=${folder}/token`)).url);
    await shows(page, "#verdict", "This node needs its token");
    await checkLooks(page, "token");
    const enter = (text) => page.getByLabel("Token").fill(text).then(() => page.keyboard.press("Enter"));
    await enter("a-guess");
    await shows(page, "#verdict", "That is not the token");
    assert(await page.locator("#details").isHidden());
    await enter(token);
    await shows(page, "#verdict", "It is a network of one");
    await page.reload();
    await shows(page, "#verdict", "It is a network of one");
    assertFaultless();
  });
});
