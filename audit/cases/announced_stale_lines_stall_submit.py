"""T2082: `submit` stalls for its whole patience behind lines that its node had announced, but not delivered, when it froze.

The spare would find them too old, but cannot tell whether they are repeats, and so says `busy` until they expire. The hub is paused
for a moment, so that names wait in its socket. In the control it is not.
"""

import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say, spawn, until

FLAGS = ["--max-clock-error", "3s"]
hub = Node("hub", *FLAGS, listens=True).start()
first, spare = (Node(name, hub, *FLAGS).start() for name in ("first", "spare"))
need(until(lambda: first.is_ready() and spare.is_ready()))
spare.kill()
lines = spawn("seq", "-f", f"payment %.0f {'x' * 4000}", 10**9, stdout=subprocess.PIPE)
ids = ROOT / "ids"
command = [BINARY, "submit", "-q", "-f", "lines", "--patience=1h", f"--api={first.api},{spare.api}"]
submit = spawn(*command, stdin=lines.stdout, stdout=ids.open("w"), stderr=subprocess.DEVNULL)
need(until(lambda: ids.stat().st_size > 81 * 10_000))
if not CONTROL:
    hub.process.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
first.process.send_signal(signal.SIGSTOP)
hub.process.send_signal(signal.SIGCONT)
time.sleep(5)
need(until(spare.start().is_ready))
before, began = ids.read_text().count("\n"), time.time()
goes_on = until(lambda: ids.read_text().count("\n") > before + 3000, 70, 1)
say(f"in {time.time() - began:.0f} s beside a ready spare, {ids.read_text().count(chr(10)) - before} more lines were answered")
sys.exit(0 if goes_on else 1)
