"""N94: After its machine has slept, a package stamps 30 s of payments so far in the past that no node ever takes them.

The client is paused for 35 s, while its monotonic clock stands still, as in a suspend. The network allows 10 s of clock error.
For the first second after it wakes, its line is not up yet. The control's line is up at once.
"""

import signal
import struct
import subprocess
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, Proxy, compile_library, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
for line in sys.stdin:
    try:
        print(submitter.submit(f"python {line}".encode()).id, line.strip())
    except tidewire.Unavailable:
        print("-", line.strip())
""",
    "typescript": """
import { createInterface } from "node:readline";
import { Submitter } from "tidewire";
const submitter = new Submitter([process.argv[2]], { until: "accepted" });
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await submitter.submit(Buffer.from(`typescript ${line}`)).then((it) => it.id, () => "-"), line);
}
""",
}
SLEEP = 35

languages = packages.languages()
node = Node("node", "--max-clock-error", "10s").start()
routes = [node.api]
line = Proxy(lambda: routes[0] if routes else None)
(ROOT / "clock").write_bytes(struct.pack("qq", 0, 0))
environment = {"LD_PRELOAD": compile_library("wrong_clock"), "CLOCK_ERRORS": str(ROOT / "clock")}
wallets = {
    it: packages.start(it, SOURCES, line.address, environment=environment, stdin=subprocess.PIPE, bufsize=0)
    for it in languages
}


def pay(name: str) -> None:
    for process, _ in wallets.values():
        process.stdin.write(f"{name}\n".encode())


pay("before")
need(until(lambda: node.status()["transactions"] == len(wallets)))
time.sleep(0.5)
for process, _ in wallets.values():
    process.send_signal(signal.SIGSTOP)
if not CONTROL:
    routes.clear()
line.close()
time.sleep(SLEEP)
with open(ROOT / "clock", "r+b") as file:
    file.write(struct.pack("qq", 0, -1000 * SLEEP))
for process, _ in wallets.values():
    process.send_signal(signal.SIGCONT)
time.sleep(0.2)
pay("on-waking")
time.sleep(1)
routes[:] = [node.api]
time.sleep(3)
for number in range(20):
    pay(f"later-{number}")
    time.sleep(1)
time.sleep(15)

failed = total = 0
for language, (process, lines) in wallets.items():
    later = [id for id, name in lines() if name.startswith("later")]
    need(len(later) == 20, "a wallet has not made its payments")
    lacking = sum(id == "-" or not node.holds(id) for id in later)
    say(f"{language}: {lacking} of {len(later)} never arrived")
    failed, total = failed + lacking, total + len(later)
print(f"{failed} of {total} payments that were made while the node served never arrived")
sys.exit(1 if failed else 0)
