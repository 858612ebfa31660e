"""T276: Under a customer's limit, a chain that one node takes in 12 s grows too old if the client also knows a distant spare. No fault is needed.

All three clients move to the spare at each limit, and spend each node's allowance on children and ancestors that the other has just taken.
With --cut the spare is near but cut off. In the control the clients know only the first node.
"""

import subprocess
import sys

import packages
from customers import customers_file, token
from delay import Line
from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[1]) for it in sys.argv[2:]], until="accepted")
links = []
for number in range(1200):
    links.append(submitter.submit(b"python %300d" % number, [it.id for it in links[-1:]]))
print(sum(it.exception() is not None for it in links))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const nodes = process.argv.slice(3).map((it) => new Node(it, process.argv[2]));
const [submitter, links] = [new Submitter(nodes, { until: "accepted" }), []];
for (let number = 0; number < 1200; number++) {
  links.push(await submitter.submit(Buffer.from(`${number}`.padStart(300)), links.slice(-1).map((it) => it.id)));
}
console.log(`${(await Promise.allSettled(links.map((it) => it.result))).filter((it) => it.reason).length}`);
""",
}
FLAGS = ["--no-discovery", "--max-clock-error", "20s"]

languages, is_cut = packages.languages(), False
customers = customers_file(**dict.fromkeys([*languages, "submit"], "transactions-per-second = 100"))
hub = Node("hub", *FLAGS, listens=True).start()
line = Line(lambda: None if is_cut else hub.address)
line.delay_s = 0 if "--cut" in sys.argv else 0.4
first, spare = (Node("node", it, *FLAGS, "--customers-file", customers).start() for it in (hub, line))
need(until(lambda: first.is_ready() and spare.is_ready()))
if is_cut := "--cut" in sys.argv:
    line.close()
    need(until(lambda: not spare.is_ready()))
apis = [first.api] if CONTROL else [first.api, spare.api]
payers = {it: packages.start(it, SOURCES, token(it), *apis) for it in languages}
chain: list[bytes] = []
for _ in range(1200):
    chain.append(make(chain[-1:]))
(ROOT / "token").write_text(token("submit"))
command = [BINARY, "submit", "--whole", "-f", "hex", f"--api-token-file={ROOT}/token", *(f"--api={it}" for it in apis)]
text = "".join(f"{it.hex()}\n" for it in chain)
failed = {"submit": subprocess.run(command, input=text, capture_output=True, text=True, check=False).stdout.count("-")}
for name, (process, lines) in payers.items():
    process.wait(120)
    failed[name] = int(lines()[0][0])
say("of 1,200 links, these have failed:", failed)
sys.exit(1 if any(failed.values()) else 0)
