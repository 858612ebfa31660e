"""T1401: With `--copies 2` and three nodes, of which one is silent, `submit` waits for that one at every second batch.

It then gets about 20 payments a second through, and whole transactions grow too old though two nodes serve. There are 5,000, and
`max-clock-error` is 40 s so that the case is short. With --control the third node is killed, and so refuses connections at once.
"""

import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

COUNT, FLAGS = 5000, ["--max-clock-error", "40s"]
first = Node("first", *FLAGS, listens=True).start()
second, third = (Node(name, *FLAGS, first, listens=True).start() for name in ("second", "third"))
need(until(lambda: all(it.is_ready() for it in (first, second, third))))
third.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)

command = [BINARY, "submit", "--api", f"{first.api},{second.api},{third.api}", "--copies", "2", "--whole", "--format", "hex"]
lines, began = "".join(f"{make().hex()}\n" for _ in range(COUNT)), time.time()
try:
    run = subprocess.run(command, input=lines, capture_output=True, text=True, timeout=100, check=False)
    output, errors = run.stdout, run.stderr
except subprocess.TimeoutExpired as late:
    output, errors = (late.stdout or b"").decode(), (late.stderr or b"").decode()
accepted = sum(len(it) == 80 for it in output.split())
say(f"{accepted} of {COUNT} were accepted in {time.time() - began:.0f} s, and {errors.count('too old')} failed as too old")
need(all(it.submit(make()) == "accepted" for it in (first, second)), "the other two nodes do not serve")
sys.exit(0 if accepted == COUNT else 1)
