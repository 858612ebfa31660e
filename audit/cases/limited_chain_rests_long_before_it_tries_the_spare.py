"""T321: When the node of a limited chain is killed, the packages may rest 8 to 12 s before they try the sound spare, and the chain grows too old.

Every round at the limit counts towards the back-off, which applies in full once no node's last answer is a limit. That depends on which
node ends a round, so the spare is named first and has a lower limit. In the control no node is killed.
"""

import sys
import time

import packages
from customers import customers_file, token
from harness import CONTROL, ROOT, Node, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[1]) for it in sys.argv[2:]], patience=20)
links = []
for number in range(350):
    links.append(submitter.submit(f"{sys.argv[1]} {number}".encode(), [it.id for it in links[-1:]]))
print(sum(it.exception() is not None for it in links))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const nodes = process.argv.slice(3).map((it) => new Node(it, process.argv[2]));
const [submitter, links] = [new Submitter(nodes, { patienceMs: 20_000 }), []];
for (let number = 0; number < 350; number++) {
  links.push(await submitter.submit(Buffer.from(`${process.argv[2]} ${number}`), links.slice(-1).map((it) => it.id)));
}
console.log(`${(await Promise.allSettled(links.map((it) => it.result))).filter((it) => it.reason).length}`);
""",
}
FLAGS = ["--no-discovery", "--max-clock-error", "15s"]

languages = {f"{it}{number}": it for it in packages.languages() for number in range(3)}
hub = Node("hub", *FLAGS, listens=True).start()
generous = customers_file(**dict.fromkeys(languages, "transactions-per-second = 50")).rename(ROOT / "generous")
meagre = customers_file(**dict.fromkeys(languages, "transactions-per-second = 20"))
first, spare = (Node("node", hub, *FLAGS, "--customers-file", it).start() for it in (generous, meagre))
need(until(lambda: first.is_ready() and spare.is_ready()))
payers = {name: packages.start(it, SOURCES, token(name), spare.api, first.api) for name, it in languages.items()}
need(until(lambda: hub.status()["transactions"] > 250 * len(payers)))
if not CONTROL:
    first.kill()
began, failed = time.time(), {}
for name, (process, lines) in payers.items():
    process.wait(120)
    failed[name] = int(lines()[0][0])
say(f"{time.time() - began:.0f} s later, these of 350 links have failed:", failed)
sys.exit(1 if any(failed.values()) else 0)
