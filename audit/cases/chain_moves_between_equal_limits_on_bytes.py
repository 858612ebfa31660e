"""T1602: Under equal limits on bytes, a chain of ever larger payments goes to and fro between two nodes.

T276 again: each move spends the allowance on links that the other node has just taken, so a chain that one node takes
in 15 s grows too old. No fault is needed. With --control the clients know only the first node.
"""

import sys

import packages
from customers import customers_file, token
from delay import Line
from harness import CONTROL, Node, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[1]) for it in sys.argv[3:]], until="accepted")
links = []
for size in sys.argv[2].split(","):
    links.append(submitter.submit(b"p" * int(size), [it.id for it in links[-1:]]))
print(sum(it.exception() is not None for it in links))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const nodes = process.argv.slice(4).map((it) => new Node(it, process.argv[2]));
const [submitter, links] = [new Submitter(nodes, { until: "accepted" }), []];
for (const size of process.argv[3].split(","))
  links.push(await submitter.submit(Buffer.alloc(+size, "t"), links.slice(-1).map((it) => it.id)));
console.log(`${(await Promise.allSettled(links.map((it) => it.result))).filter((it) => it.reason).length}`);
""",
}
FLAGS = ["--no-discovery", "--max-clock-error", "20s"]

sizes = [100 + it for it in range(1200)]
limit = f"bytes-per-second = {sum(it + 50 for it in sizes) // 15}"
languages = packages.languages()
customers = customers_file(**dict.fromkeys(languages, limit))
hub = Node("hub", *FLAGS, listens=True).start()
line = Line(lambda: hub.address)
line.delay_s = 0.4
first, spare = (Node("node", it, *FLAGS, "--customers-file", customers).start() for it in (hub, line))
need(until(lambda: first.is_ready() and spare.is_ready()))
apis = [first.api] if CONTROL else [first.api, spare.api]
payers = {it: packages.start(it, SOURCES, token(it), ",".join(map(str, sizes)), *apis) for it in languages}
failed = {}
for name, (process, lines) in payers.items():
    process.wait(120)
    failed[name] = int(lines()[0][0])
say("of 1,200 links, these have failed:", failed)
sys.exit(1 if any(failed.values()) else 0)
