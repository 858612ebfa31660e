"""W35: A payment of a holder of 0.1.0 never crosses a full node if the taker has just one of its own in the same second.

`holder` (0.1.0, $TIDEWIRE_OLD) and `taker` both dial `middle`, which is full. `taker` also has a whole outbound peer. While `holder` is
cut off it accepts two payments 20 s apart, and `taker` one a second. The two have different counts at the top of the tree, in the 16 s
around the first payment, and in all seconds of those but one. In the control `taker` accepts two a second.
"""

from harness import *

EARLIER = os.environ["TIDEWIRE_OLD"]
is_cut = False
middle = Node("middle", "--no-discovery", "--max-pool-size", "16MiB", listens=True).start()
whole = Node("whole", "--no-discovery", listens=True).start()
taker = Node("taker", "--no-discovery", middle, whole).start()
line = Proxy(lambda: None if is_cut else middle.address)
holder = Node("holder", "--no-discovery", line, program=EARLIER).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
for _ in range(7):
    taker.accept([make(size=50_000, created=now() - 100_000) for _ in range(50)])
    time.sleep(0.3)
need(until(lambda: middle.submit(make(created=now() - 100_000)) == "busy"), "the pool in the middle did not fill")
is_cut = True
line.close()
# The stamps of a cut of 50 s.
start = now() - 50_000
taker.accept([make(created=start + at * 1024) for at in range(48) for _ in range(1 + CONTROL)])
first, second = holder.accept([make(created=start + 10_300), make(created=start + 30_300)])
time.sleep(3)
is_cut, healed_at = False, time.time()
need(until(lambda: taker.holds(second), 30), "the second did not cross either")
say(f"the second crossed {time.time() - healed_at:.0f} s after the heal")
has_crossed = until(lambda: taker.holds(first), 75, 0.5)
say(f"{time.time() - healed_at:.0f} s after the heal the first is answered with {taker.get(first)}; ready: {taker.is_ready()}")
sys.exit(0 if has_crossed else 1)
