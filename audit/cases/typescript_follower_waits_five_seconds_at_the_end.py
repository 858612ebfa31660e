"""T267: With `follow: false`, the TypeScript follower now waits 5 s for new payments after it has given all. The control runs Python's."""

import sys

import packages
from harness import CONTROL, Node, make, say

SOURCES = {
    "python": """
import sys, time, tidewire
began = time.monotonic()
list(tidewire.Follower(sys.argv[1:], follow=False))
print(time.monotonic() - began)
""",
    "typescript": """
import { Follower } from "tidewire";
const began = performance.now();
for await (const page of new Follower(process.argv.slice(2), { follow: false }));
console.log((performance.now() - began) / 1000);
""",
}

node = Node("node").start()
node.pay(make())
process, lines = packages.start("python" if CONTROL else "typescript", SOURCES, node.api)
process.wait()
say("it took", lines()[0][0], "s")
sys.exit(1 if float(lines()[0][0]) >= 5 else 0)
