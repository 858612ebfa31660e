"""H55: `submit` fails every time, though its second node is ready, if its first is full and their clocks are 70 s out each way.

Both errors are allowed, and no clock is refuted. The client stamps by the full node, which the ready one finds too old, and it
never stamps anew. The case fails if the payment does not get through within the patience. With --control the errors are 50 s.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, need, say, spawn, until

ERROR_MS = 50_000 if CONTROL else 70_000

one, two = Node("one", "--no-discovery", listens=True), Node("two", "--no-discovery", listens=True)
one.start(two), two.start(one)
full = Node("full", one, two, "--max-pool-size", "16MiB").set_clock_error(-ERROR_MS).start()
spare = Node("spare", one, two).set_clock_error(ERROR_MS).start()
need(until(lambda: all(it.is_ready() for it in (one, two, full, spare)), 60), "the nodes are not ready")
for _ in range(8):
    one.accept([make(size=4000) for _ in range(1000)])
need(until(lambda: full.submit(make()) == "busy"), "the first node is not full")
need(until(lambda: spare.is_ready() and spare.status()["transactions"] >= 8000, 60), "the second node is not ready")
say("the first node says:", full.status()["busy"], "| ahead by", [it.status()["clock_ahead_ms"] for it in (full, spare)])

pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
command = spawn(BINARY, "submit", "--quiet", "--api", full.api, "--api", spare.api, **pipes)
printed, complaint = command.communicate("Ada pays Ben 10", timeout=70)
say(f"status {command.returncode}.", printed.strip(), complaint.strip())
say(f"the second node is ready: {spare.is_ready()}, and says to a payment with the right time: {spare.submit(make())}")
sys.exit(command.returncode != 0)
