"""T311: After an outage, `submit` answers nothing for the rest of its patience, though its spare serves.

The batch that was under way is too old by now, and the node that was sent it is still down. In the control that is back too.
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
command = [BINARY, "submit", "-q", "-f", "lines", "--patience=1h", f"--api={first.api},{spare.api}"]
pipes = {"stdin": subprocess.PIPE, "stdout": (ids := ROOT / "ids").open("w"), "stderr": subprocess.DEVNULL}
submit = spawn(*command, **pipes, text=True)
print("before", file=submit.stdin, flush=True)
need(until(ids.read_text))
first.process.send_signal(signal.SIGSTOP)
print(*(f"payment {it}" for it in range(3000)), sep="\n", file=submit.stdin)
submit.stdin.close()
time.sleep(1)
first.kill()
time.sleep(4)
for node in [first, spare] if CONTROL else [spare]:
    need(until(node.start().is_ready))
has_ended = until(lambda: submit.poll() is not None, 30)
say(f"{len(ids.read_text().split())} of 3,001 lines are answered, and the spare holds {spare.status()['transactions']}")
sys.exit(0 if has_ended else 1)
