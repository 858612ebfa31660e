"""T193: A package gives payments up, though its node serves, because each 429 sends it to a spare node that is silent.

The customer may send 100 a second, and submits 1,000 at once: ten seconds' worth. The spare is paused. In the control it is not.
"""

import signal
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter([tidewire.Node(it, sys.argv[2]) for it in sys.argv[1].split(",")]) as submitter:
    payments = [submitter.submit(f"python {number}".encode().ljust(390)) for number in range(1000)]
print(sum(not it.exception() for it in payments))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter(process.argv[2].split(",").map((it) => new Node(it, process.argv[3]))), results = [];
for (let number = 0; number < 1000; number++) results.push((await submitter.submit(Buffer.from(`typescript ${number}`.padEnd(390)))).result);
console.log(`${(await Promise.allSettled(results)).filter((it) => it.value).length}`);
""",
}

languages = packages.languages()
(ROOT / "customers").write_text(
    "".join(f'[{it}]\ntoken = "the-token-for-{it}"\ntransactions-per-second = 100\n' for it in languages)
)
payee = Node("payee", listens=True).start()
main, spare = (Node(name, payee, "--customers-file", ROOT / "customers").start() for name in ("main", "spare"))
need(until(lambda: main.is_ready() and spare.is_ready()))
if not CONTROL:
    spare.process.send_signal(signal.SIGSTOP)
began = time.time()
gateways = {it: packages.start(it, SOURCES, f"{main.api},{spare.api}", f"the-token-for-{it}") for it in languages}
failed = 0
for language, (process, lines) in gateways.items():
    need(process.wait(160) == 0, "a gateway has failed")
    say(f"{language}: {lines()[0][0]} of 1000 confirmed after {time.time() - began:.0f} s")
    failed += 1000 - int(lines()[0][0])
print(f"{failed} of {1000 * len(gateways)} payments were given up while a node served")
sys.exit(1 if failed else 0)
