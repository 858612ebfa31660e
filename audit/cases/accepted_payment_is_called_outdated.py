"""W347: All three clients tell the payer to pay anew for a payment that a node has answered `accepted` to in that very call.

`submit` even says "no OK for" it. The node is cut off when it accepts, and is down for a restart when the patience ends. By then the
spare finds the stamp too old. The old payment spreads once the node is back. In the control the node stays up.
"""

import subprocess
import sys
import time

import packages
from harness import BINARY, CONTROL, ROOT, Node, Proxy, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
payment = tidewire.Submitter(sys.argv[1:], patience=16).submit(b"python pays")
print(type(payment.exception()).__name__, payment.exception())
""",
    "typescript": """
import { Submitter } from "tidewire";
const payment = await new Submitter(process.argv.slice(2), { patienceMs: 16000 }).submit(Buffer.from("typescript pays"));
await payment.result.catch((it) => console.log(it.constructor.name, it.message));
""",
}
FLAGS = ["--no-discovery", "--max-clock-error", "8s"]

languages, is_cut = packages.languages(), False
hub = Node("hub", *FLAGS, listens=True).start()
line = Proxy(lambda: None if is_cut else hub.address)
first, spare = Node("first", line, *FLAGS).start(), Node("spare", hub, *FLAGS).start()
need(until(lambda: first.is_ready() and spare.is_ready()))
is_cut = True
line.close()
need(until(lambda: not first.is_ready() and not first.status()["busy"]))
payers = {it: packages.start(it, SOURCES, first.api, spare.api) for it in languages}
(ROOT / "payment").write_text("submit pays")
flags = ["--api", first.api, "--api", spare.api, "--until-relayed", "--patience", "16s", "--quiet"]
submit = spawn(BINARY, "submit", ROOT / "payment", *flags, stderr=subprocess.PIPE, text=True)
# The answer, `accepted` with `relayed` false, comes after 10 s.
time.sleep(13)
need(first.status()["transactions"] == 3, "the first node has not accepted all three")
if not CONTROL:
    first.kill()
said = {"submit": submit.communicate(timeout=60)[1]}
for name, (process, lines) in payers.items():
    process.wait(60)
    said[name] = " ".join(lines()[0])
is_cut = False
if not CONTROL:
    first.start()
need(until(lambda: hub.status()["transactions"] == 3, 60), "the payments have not spread")
for name, words in said.items():
    say(name, "said of a payment that has since spread:", words)
sys.exit(1 if any("anew" in it for it in said.values()) else 0)
