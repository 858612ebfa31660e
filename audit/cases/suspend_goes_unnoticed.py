"""W2: A node whose machine was suspended for up to max-clock-error (2 minutes) is still `ready`, and never compares
anew for that.

CLOCK_MONOTONIC stands still in a suspend, and in many pauses of a virtual machine. Here the process is stopped for
60 s, and that clock is set back by as much. With --control it is left alone, so the node sees a pause.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, until

Node.timeout_s = 30

holder = Node("holder", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery").set_clock_error().start(holder)
need(until(node.is_ready, 10), "it is not ready")
# A sleeping machine hears nothing, so its peer's closing of the link is lost. Stopping both at once comes to the same.
[it.process.send_signal(signal.SIGSTOP) for it in (node, holder)]
began = time.time()
other = Node("other", "--no-discovery", listens=True).start()
[payment] = other.accept([make()])
time.sleep(60)
node.set_clock_error(steady_ms=0 if CONTROL else -int((time.time() - began) * 1000))
node.process.send_signal(signal.SIGCONT)
woke = time.time()
until(lambda: not node.is_ready(), 30)
ready_for = time.time() - woke
print(f"after 60 s asleep it said `ready` for {ready_for:.1f} s, with no word from any peer")
sys.exit(1 if ready_for > 1 else 0)
