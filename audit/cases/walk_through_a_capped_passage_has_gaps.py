"""T70: A walk through two full nodes loses the tail of its loads at the second, if that has a cap, so a chain under one stamp stalls.

`holder` dials `second`, which dials `first`, which dials `roomy`. The two in the middle are full, and `first` has --max-upload 400kB.
During a cut `holder` accepts a chain of 15,000 under one stamp, 6.6 MB. With --control the chain is stamped one a millisecond.
"""

import sys
import time

from harness import CONTROL, NODES, Node, Proxy, make, need, now, say, until

SMALL, is_cut = ["--no-discovery", "--max-pool-size", "16MiB"], False
roomy = Node("roomy", "--no-discovery", listens=True).start()
first = Node("first", *SMALL, roomy, listens=True).start()
second = Node("second", *SMALL, first, listens=True).start()
line = Proxy(lambda: None if is_cut else second.address)
holder = Node("holder", "--no-discovery", line).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
for _ in range(8):
    roomy.accept([make(size=50_000) for _ in range(50)])
    time.sleep(0.3)
need(until(lambda: holder.status()["transactions"] >= 400, 60))
while second.holds(holder.accept([make(size=2000) for _ in range(200)])[-1]) or time.sleep(0.5):
    pass
lacking = lambda: holder.status()["transactions"] - roomy.status()["transactions"]
need(until(lambda: lacking() == 0))

is_cut = True
line.close()
first.kill()
first.start("--max-upload", "400kB")
time.sleep(6)
stamp, tip = now() - 50_000, None
holder.accept([tip := make([tip] if tip else [], created=stamp + at * CONTROL) for at in range(15_000)])
is_cut, healed_at = False, time.time()
while lacking() and time.time() - healed_at < 80:
    until(lambda: lacking() == 0, 10, 0.5)
    say(f"{time.time() - healed_at:.0f} s after the heal, the node with room lacks {lacking()}, and answers {roomy.get(tip)} for the last")
# The promise is 30 s, and the cap needs 17.
sys.exit(1 if time.time() - healed_at > 40 else 0)
