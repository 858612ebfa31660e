"""N55: A chain under one stamp that a full node has accepted stalls behind a full neighbour: N43, by way of N42's fix.

`holder` dials `middle`, which is full and dials `roomy`. During a cut `holder` accepts a chain of 40,000 under one stamp, and then fills.
With --control the same chain is stamped one a millisecond.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, make, need, now, say, until

is_cut, SMALL = False, ["--max-pool-size", "16MiB"]
roomy = Node("roomy", "--no-discovery", listens=True).start()
middle = Node("middle", "--no-discovery", *SMALL, roomy, listens=True).start()
line = Proxy(lambda: None if is_cut else middle.address)
holder = Node("holder", "--no-discovery", *SMALL, line).start()
need(until(lambda: all(node.is_ready() for node in (roomy, middle, holder))))
is_cut = True
line.close()
for _ in range(10):
    roomy.accept([make(size=50_000, created=now() - 100_000) for _ in range(50)])
    time.sleep(0.3)
need(until(lambda: middle.submit(make()) == "busy"), "the pool in the middle did not fill")
created, tip = now() - 50_000, None
holder.accept([tip := make([tip] if tip else [], payload=20, created=created + at * CONTROL) for at in range(40_000)])
holder.kill()
holder.flags = ["--no-discovery", line]
holder.start()
for _ in range(6):
    holder.accept([make(size=50_000) for _ in range(50)])
holder.kill()
holder.start(*SMALL)
is_cut, healed_at = False, time.time()
lacking = lambda: 40_800 - roomy.status()["transactions"]
while lacking() > 0 and time.time() - healed_at < 60:
    until(lambda: lacking() <= 0, 10, 0.5)
    say(f"{time.time() - healed_at:.0f} s after the heal, the node with room lacks {lacking()} of 40,300")
need(middle.get(tip) != 200 and holder.submit(make()) == "busy", "a pool had room after all")
say(f"it answers {roomy.get(tip)} for the chain's last")
sys.exit(1 if lacking() > 0 else 0)
