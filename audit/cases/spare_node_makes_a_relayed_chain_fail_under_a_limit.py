"""T307: T276 again, with the packages' default of `until="relayed"`: a chain that one node takes in 15 s grows too old if the client also knows a distant spare.

The receipt comes from a nearer peer, so the spare lacks the newest parents, and each link is paid for several times. No fault is needed.
In the control the clients know only the first node.
"""

import sys

import packages
from customers import customers_file, token
from delay import Line
from harness import CONTROL, Node, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[1]) for it in sys.argv[2:]])
links = []
for number in range(1200):
    links.append(submitter.submit(b"python %300d" % number, [it.id for it in links[-1:]]))
print(sum(it.exception() is not None for it in links))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const nodes = process.argv.slice(3).map((it) => new Node(it, process.argv[2]));
const [submitter, links] = [new Submitter(nodes), []];
for (let number = 0; number < 1200; number++) {
  links.push(await submitter.submit(Buffer.from(`${number}`.padStart(300)), links.slice(-1).map((it) => it.id)));
}
console.log(`${(await Promise.allSettled(links.map((it) => it.result))).filter((it) => it.reason).length}`);
""",
}
FLAGS = ["--no-discovery", "--max-clock-error", "20s"]

languages = packages.languages()
customers = customers_file(**dict.fromkeys(languages, "transactions-per-second = 100"))
hub = Node("hub", *FLAGS, listens=True).start()
line = Line(lambda: hub.address)
line.delay_s = 0.4
first, spare = (Node("node", it, *FLAGS, "--customers-file", customers).start() for it in (hub, line))
need(until(lambda: first.is_ready() and spare.is_ready()))
apis = [first.api] if CONTROL else [first.api, spare.api]
payers = {it: packages.start(it, SOURCES, token(it), *apis) for it in languages}
failed = {}
for name, (process, lines) in payers.items():
    process.wait(120)
    failed[name] = int(lines()[0][0])
say("of 1,200 links, these have failed:", failed)
sys.exit(1 if any(failed.values()) else 0)
