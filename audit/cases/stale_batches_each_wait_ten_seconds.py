"""T2074: Stale lines hold `submit` up for minutes beside a ready spare, where the guide says 10 s at most.

The 10 s begin anew for each batch, and after an unanswered one, batches have only 32 kB for 90 s. So the 1,000 lines of 4 kB that
were under way when the node froze end eight at a time. In the control one line was sent before the freeze, so one batch is under way.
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
(lines := ROOT / "lines").write_text("".join(f"payment {it} {'x' * 4000}\n" for it in range(40_000)))
ids = ROOT / "ids"
command = [BINARY, "submit", "-q", "-f", "lines", "--patience=1h", f"--api={first.api},{spare.api}"]
submit = spawn(*command, stdin=subprocess.PIPE if CONTROL else lines.open(), stdout=ids.open("w"), stderr=subprocess.DEVNULL)
if CONTROL:
    submit.stdin.write(b"before\n")
    submit.stdin.flush()
need(until(lambda: ids.stat().st_size > (0 if CONTROL else 81 * 10_000)))
first.process.send_signal(signal.SIGSTOP)
if CONTROL:
    spawn("cat", lines, stdout=submit.stdin)
time.sleep(5)
need(until(spare.start().is_ready))
before, began = ids.read_text().count("\n"), time.time()
goes_on = until(lambda: ids.read_text().count("\n") > before + 3000, 100, 1)
say(f"in {time.time() - began:.0f} s beside a ready spare, {ids.read_text().count(chr(10)) - before} more lines were answered")
sys.exit(0 if goes_on else 1)
