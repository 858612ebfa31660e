"""T298: A chain grows too old at a limit, beside an idle spare that has none, if the spare was restarting when the chain began.

A chain tries the spare once in ten minutes, and a try counts even if its connection is refused. In the control the spare stays up.
"""

import subprocess
import sys
import time

import packages
from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[1]) for it in sys.argv[2:]], until="accepted")
links = []
for number in range(600):
    links.append(submitter.submit(b"python %300d" % number, [it.id for it in links[-1:]]))
print(sum(it.exception() is None for it in links))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const nodes = process.argv.slice(3).map((it) => new Node(it, process.argv[2]));
const [submitter, links] = [new Submitter(nodes, { until: "accepted" }), []];
for (let number = 0; number < 600; number++) {
  links.push(await submitter.submit(Buffer.from(`${number}`.padStart(300)), links.slice(-1).map((it) => it.id)));
}
console.log(`${(await Promise.allSettled(links.map((it) => it.result))).filter((it) => it.value).length}`);
""",
}
FLAGS = ["--no-discovery", "--max-clock-error", "15s"]

languages = packages.languages()
names = [*languages, "submit"]
unlimited = customers_file(**dict.fromkeys(names, "")).rename(ROOT / "unlimited")
limited = customers_file(**dict.fromkeys(names, "transactions-per-second = 20"))
first = Node("first", *FLAGS, "--customers-file", limited, listens=True).start()
other = Node("other", first, *FLAGS).start()
spare = Node("spare", first, *FLAGS, "--customers-file", unlimited).start()
need(until(lambda: first.is_ready() and spare.is_ready() and other.is_ready()))
apis = [first.api, spare.api]
if not CONTROL:
    spare.stop()
payers = {it: packages.start(it, SOURCES, token(it), *apis) for it in languages}
chain: list[bytes] = []
for _ in range(600):
    chain.append(make(chain[-1:]))
(ROOT / "token").write_text(token("submit"))
(ROOT / "chain").write_text("".join(f"{it.hex()}\n" for it in chain))
command = [BINARY, "submit", "--whole", "-f", "hex", f"--api-token-file={ROOT}/token", *(f"--api={it}" for it in apis)]
submit = spawn(*command, ROOT / "chain", stdout=(ROOT / "ids").open("w"), stderr=subprocess.DEVNULL)
if not CONTROL:
    time.sleep(2)
    need(until(spare.start().is_ready))
    say("the spare is back")
accepted = {}
for name, (process, lines) in payers.items():
    process.wait(200)
    accepted[name] = int(lines()[0][0])
    say(name, "has ended")
submit.wait(200)
accepted["submit"] = sum(len(it) == 80 for it in (ROOT / "ids").read_text().split())
say("of 600 links, these were accepted:", accepted)
sys.exit(0 if set(accepted.values()) == {600} else 1)
