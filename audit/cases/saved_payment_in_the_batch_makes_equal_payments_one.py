"""W1402: Two clients' equal payments become one at the same node, at the first try, if a saved transaction shares the batch.

A package then leaves its tag off the whole batch, and so is never told `taken`. A parent that is stamped ahead gives both payments the same
stamp. The second client also sends a saved transaction, as after a restart. With --control it waits for that one's result first.
"""

import subprocess
import sys

import packages
from harness import BINARY, CONTROL, Node, make, now, say

SOURCES = {
    "python": """
import sys, tidewire
_, api, parent, payload, is_apart = sys.argv
with tidewire.Submitter([api], until="accepted") as submitter:
    saved, _ = submitter.wrap(b"saved"), submitter.submit(b"first")
    earlier = submitter.submit_transaction(saved)
    if is_apart:
        earlier.result()
    print(submitter.submit(payload.encode(), [parent]).result())
""",
    "typescript": """
import { Submitter } from "tidewire";
const [api, parent, payload, isApart] = process.argv.slice(2);
const submitter = new Submitter([api], { until: "accepted" }), saved = await submitter.wrap(Buffer.from("saved"));
await submitter.submit(Buffer.from("first"));
const earlier = await submitter.submitTransaction(saved);
if (isApart) await earlier.result;
console.log(await (await submitter.submit(Buffer.from(payload), [parent])).result);
""",
}

languages, node = packages.languages(), Node("node").start()
parent, merged = node.pay(make(created=now() + 90_000)), 0
for language in 3 * languages:
    payload = f"Ada pays Ben {now()}"
    first = subprocess.check_output([BINARY, "submit", "--api", node.api, "--parent", parent], input=payload, text=True)
    process, lines = packages.start(language, SOURCES, node.api, parent, payload, "yes" if CONTROL else "")
    process.wait(30)
    [[second]] = lines()
    say(f"`submit` and {language} were given {'the same ID' if first.strip() == second else 'two IDs'}")
    merged += first.strip() == second
sys.exit(1 if merged else 0)
