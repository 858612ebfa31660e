"""T299: One large link makes a chain stick to a spare that is ten times slower, where it grows too old. No fault is needed.

Both nodes allow 50 kB a second. The wait that the first asks for that link counts as its pace for ten minutes, so the spare seems faster.
In the control the clients know only the first node.
"""

import subprocess
import sys

import packages
from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[1]) for it in sys.argv[2:]], until="accepted")
links = []
for number in range(1200):
    links.append(submitter.submit((b"python %d" % number).ljust(40_000 if number == 200 else 300), [it.id for it in links[-1:]]))
print(sum(it.exception() is None for it in links))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const nodes = process.argv.slice(3).map((it) => new Node(it, process.argv[2]));
const [submitter, links] = [new Submitter(nodes, { until: "accepted" }), []];
for (let number = 0; number < 1200; number++) {
  links.push(await submitter.submit(Buffer.from(`${number}`.padStart(number === 200 ? 40_000 : 300)), links.slice(-1).map((it) => it.id)));
}
console.log(`${(await Promise.allSettled(links.map((it) => it.result))).filter((it) => it.value).length}`);
""",
}
FLAGS = ["--no-discovery", "--max-clock-error", "20s"]

languages = packages.languages()
names = [*languages, "submit"]
generous = customers_file(**dict.fromkeys(names, "transactions-per-second = 100\nbytes-per-second = 50000")).rename(ROOT / "generous")
first = Node("first", *FLAGS, "--customers-file", generous, listens=True).start()
meagre = customers_file(**dict.fromkeys(names, "transactions-per-second = 10\nbytes-per-second = 50000"))
spare = Node("spare", first, *FLAGS, "--customers-file", meagre).start()
need(until(lambda: first.is_ready() and spare.is_ready()))
apis = [first.api] if CONTROL else [first.api, spare.api]
payers = {it: packages.start(it, SOURCES, token(it), *apis) for it in languages}
chain: list[bytes] = []
for number in range(1200):
    chain.append(make(chain[-1:], size=40_000 if number == 200 else 400))
(ROOT / "token").write_text(token("submit"))
(ROOT / "chain").write_text("".join(f"{it.hex()}\n" for it in chain))
command = [BINARY, "submit", "--whole", "-f", "hex", f"--api-token-file={ROOT}/token", *(f"--api={it}" for it in apis)]
submit = spawn(*command, ROOT / "chain", stdout=(ROOT / "ids").open("w"), stderr=subprocess.DEVNULL)
accepted = {}
for name, (process, lines) in payers.items():
    process.wait(200)
    accepted[name] = int(lines()[0][0])
    say(name, "has ended")
submit.wait(200)
accepted["submit"] = sum(len(it) == 80 for it in (ROOT / "ids").read_text().split())
say("of 1,200 links, these were accepted:", accepted)
sys.exit(0 if set(accepted.values()) == {1200} else 1)
