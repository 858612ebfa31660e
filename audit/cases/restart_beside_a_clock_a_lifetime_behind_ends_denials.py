"""T186: Four listeners are all linked to each other, and one's clock falls eight hours behind. The others still give 404s and digests. That node
is restarted cleanly, and all three then refuse both, though it has no peer that they lack (T186). With --sound a sound node is killed
and restarted instead.

In the control nobody is restarted.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, need, say, until

*sound, wrong = nodes = [Node("node", "--no-discovery", listens=True) for _ in range(4)]
wrong.set_clock_error(0)
for node in nodes:
    node.flags += [it for it in nodes if it is not node]
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes), 60), "they are not ready")
wrong.set_clock_error(-8 * 3_600_000)
done = threading.Event()


def pay() -> None:
    while not done.wait(0.05):
        [it.submit(make()) for it in sound]


def answers() -> list[tuple[int, int]]:
    return [(it.get(make()), it.ask("/v1/digest")[0]) for it in sound]


threading.Thread(target=pay, daemon=True).start()
time.sleep(5)
need(until(lambda: answers() == [(404, 200)] * 3), "they refuse already")
if not CONTROL:
    restarted = sound[0] if "--sound" in sys.argv else wrong
    restarted.kill() if "--sound" in sys.argv else restarted.stop()
    time.sleep(1)
    restarted.start()
time.sleep(8)
done.set()
is_over = until(lambda: answers() == [(404, 200)] * 3, 100, 1)
say(answers(), "debts:", [len(it.recorded_gaps()) for it in nodes])
sys.exit(int(not is_over))
