"""T20: A listener reports nothing absent while its only outbound peer is frozen and linked, and everything once that link has ended.

With --control it is killed instead, which closes its links.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

seed = Node("seed", "--no-discovery", listens=True).start()
node = Node("listener", "--no-discovery", seed, listens=True).start()
dialler = Node("dialler", "--no-discovery", seed, node).start()
need(until(lambda: seed.is_ready() and node.is_ready() and dialler.is_ready()))
time.sleep(10)
seed.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
began, wrong = time.time(), []
while (asked_s := time.time() - began) < 20:
    dialler.submit(make())
    is_denied = node.get(make()) == 404
    # The link ends after 10 s, and the node then waits 3 s for its new dial.
    if node.status()["peers"]["outbound"] > 0 if is_denied else CONTROL or asked_s > 14:
        wrong.append((round(asked_s, 1), is_denied))
    time.sleep(0.1)
say(f"{len(wrong)} answers were 404 too soon, or 503 too late", *wrong[:1], *wrong[-1:])
sys.exit(1 if wrong else 0)
