"""T2086: If most lines of its input are blank, `submit` still answers nothing for its whole patience beside a ready spare.

A blank or malformed line takes one of the 2,000 places for answers, but never enters the queue. So all payloads that `submit` may
have under way make one batch, the head and the channel are empty, and `holds_up_others` is false while millions of lines wait.
The control's input has no blank lines.
"""

import signal
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say, spawn, until

FLAGS, GAP = ["--max-clock-error", "3s"], "" if CONTROL else "\n\n"
hub = Node("hub", *FLAGS, listens=True).start()
first, spare = (Node(name, hub, *FLAGS).start() for name in ("first", "spare"))
need(until(lambda: first.is_ready() and spare.is_ready()))
spare.kill()
(lines := ROOT / "lines").write_text("".join(f"payment {it}\n{GAP}" for it in range(1_000_000)))
ids = ROOT / "ids"
command = [BINARY, "submit", "-q", "-f", "lines", "--patience=1h", f"--api={first.api},{spare.api}"]
spawn(*command, stdin=lines.open(), stdout=ids.open("w"), stderr=(ROOT / "errors").open("w"))
need(until(lambda: ids.stat().st_size > 81 * 10_000))
first.process.send_signal(signal.SIGSTOP)
time.sleep(1)
first.kill()
time.sleep(4)
need(until(spare.start().is_ready))
before, began = ids.read_text().count("\n"), time.time()
goes_on = until(lambda: ids.read_text().count("\n") > before + 10_000, 60, 0.3)
say(f"in {time.time() - began:.0f} s beside a ready spare, {ids.read_text().count(chr(10)) - before} more lines were answered")
sys.exit(0 if goes_on else 1)
