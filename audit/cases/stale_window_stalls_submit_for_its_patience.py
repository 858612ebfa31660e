"""T2072: A `submit` that was running at speed answers nothing for its whole patience, though its spare serves.

A stale line gives way only if `!input.is_empty()`. But once batches run ahead on a stream, all 2,000 lines that `submit` may have
under way are in flight when the node dies. They go back to the queue's head, and the channel stays empty.
In the control `submit` has sent one line before the outage, as in T311's own case, and so has no stream.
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
(lines := ROOT / "lines").write_text("".join(f"payment {it}\n" for it in range(3_000_000)))
ids, errors = ROOT / "ids", ROOT / "errors"
command = [BINARY, "submit", "-q", "-f", "lines", "--patience=1h", f"--api={first.api},{spare.api}"]
submit = spawn(*command, stdin=subprocess.PIPE if CONTROL else lines.open(), stdout=ids.open("w"), stderr=errors.open("w"))
if CONTROL:
    submit.stdin.write(b"before\n")
    submit.stdin.flush()
need(until(lambda: ids.stat().st_size > (0 if CONTROL else 81 * 50_000)))
first.process.send_signal(signal.SIGSTOP)
if CONTROL:
    spawn("cat", lines, stdout=submit.stdin)
time.sleep(1)
first.kill()
time.sleep(4)
need(until(spare.start().is_ready))
before, began = ids.read_text().count("\n"), time.time()
goes_on = until(lambda: ids.read_text().count("\n") > before + 10_000, 90, 1)
say(f"in {time.time() - began:.0f} s beside a ready spare, {ids.read_text().count(chr(10)) - before} more lines were answered")
sys.exit(0 if goes_on else 1)
