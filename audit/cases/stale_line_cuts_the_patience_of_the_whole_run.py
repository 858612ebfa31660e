"""T2073: `submit --patience 1h` gives up all its input when its nodes have been out of reach for seconds.

A line that was once found too old keeps the patience of 10 s for good. If its last round then has no `clock`, because that node
is restarting, this passes for "no node has served for the patience", and the input is closed. In the control the spare stays up.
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
ids, errors = ROOT / "ids", ROOT / "errors"
command = [BINARY, "submit", "-f", "lines", "--patience=1h", f"--api={first.api},{spare.api}"]
submit = spawn(*command, stdin=subprocess.PIPE, stdout=ids.open("w"), stderr=errors.open("w"))
submit.stdin.write(b"before\n")
submit.stdin.flush()
need(until(ids.read_text))
first.process.send_signal(signal.SIGSTOP)
spawn("seq", 20_000, stdout=submit.stdin)
submit.stdin.close()
time.sleep(1)
first.kill()
time.sleep(4)
need(until(spare.start().is_ready))
need(until(lambda: b'code="clock"} 0' not in spare.ask("/metrics")[1]), "the spare has not said `clock`")
time.sleep(1)
if not CONTROL:
    spare.stop()
    time.sleep(12)
    need(until(spare.start().is_ready))
until(lambda: submit.poll() is not None, 60)
accepted = sum(len(it) == 80 for it in ids.read_text().split())
say(f"status {submit.poll()}, and {accepted} of 20,001 lines accepted:", errors.read_text().splitlines()[-1][:200])
sys.exit(1 if "was not submitted" in errors.read_text() else 0)
