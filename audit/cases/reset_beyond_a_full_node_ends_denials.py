"""T301: A backlog is crossing a full node, and both sides take 60 payments a second. One TCP connection on the way is reset, and made again at once.
Nobody restarts, and everything crosses. With equal pools, the peer of the node that pulled refuses every 404 from then on. Unlike in T292, neither has a debt.

With --control the connection stays.
"""

import sys
import threading
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, Proxy, make, need, now, say, until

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
line = Proxy(lambda: full.address)
holder.flags.append(line)
holder.start()
done = threading.Event()


def pay() -> None:
    while not done.wait(0.05):
        for it in (holder, other):
            it.batch([make() for _ in range(3)])


def answers() -> list[int]:
    return [it.get(make(created=stamp)) for it in (far, other)]


threading.Thread(target=pay, daemon=True).start()
need(until(lambda: far.status()["transactions"] > before + 2500, 60), "nothing crosses")
if not CONTROL:
    line.close()
time.sleep(15)
done.set()
need(until(lambda: len({it.json("/v1/digest?partial=true")["sha256"] for it in (holder, far, other)}) == 1, 30, 1))
say("the pools are equal")
is_over = until(lambda: answers() == [404, 404], 60, 1)
say(answers(), "debts:", [[debt[56:130] for debt in it.recorded_gaps()] for it in (far, holder)])
sys.exit(int(not is_over))
