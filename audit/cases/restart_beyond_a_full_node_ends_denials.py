"""T301: A backlog is crossing a full node, and both sides take 60 payments a second. Its holder is restarted cleanly. Everything crosses.
With all nodes up and equal pools, a listener that only the puller dials gives no digest. With --puller that is restarted, and both refuse 404s too.

With --control nobody is restarted, which does not help the listener.
"""

import sys
import threading
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, make, need, now, say, until

holder = Node("holder", *PLAIN).start()
other = Node("other", *PLAIN, listens=True).start()
full = Node("full", *SMALL, "--max-upload", "200kB", listens=True).start()
far = Node("far", *PLAIN, full, other, listens=True).start()
fill([full])
for _ in range(20):
    stamp = now()
    holder.accept([make() for _ in range(250)])
    far.accept([make(size=60) for _ in range(50)])
    time.sleep(0.2)
time.sleep(5)
holder.stop()
before = far.status()["transactions"]
holder.flags.append(full)
holder.start()
done = threading.Event()


def pay() -> None:
    while not done.wait(0.05):
        for it in (holder, other):
            it.batch([make() for _ in range(3)])


def answers() -> list[tuple[int, int]]:
    return [(it.get(make(created=stamp)), it.ask("/v1/digest")[0]) for it in (far, other)]


threading.Thread(target=pay, daemon=True).start()
need(until(lambda: far.status()["transactions"] > before + 2500, 60), "nothing crosses")
if not CONTROL:
    restarted = far if "--puller" in sys.argv else holder
    restarted.stop()
    restarted.start()
time.sleep(15)
done.set()
need(until(lambda: len({it.json("/v1/digest?partial=true")["sha256"] for it in (holder, far, other)}) == 1, 30, 1))
say("the pools are equal")
is_over = until(lambda: answers() == [(404, 200)] * 2, 90, 1)
say(answers(), "debts:", [[debt[56:130] for debt in it.recorded_gaps()] for it in (far, holder)])
sys.exit(int(not is_over))
