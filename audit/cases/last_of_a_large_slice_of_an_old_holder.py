"""T89: Of 9,000 payments under one stamp at a holder of 0.1.0, some do not cross a full node in time. In the control there are 3,000."""

from harness import *

EARLIER = os.environ["TIDEWIRE_OLD"]
is_cut = False
middle = Node("middle", "--no-discovery", "--max-pool-size", "16MiB", listens=True).start()
whole = Node("whole", "--no-discovery", listens=True).start()
taker = Node("taker", "--no-discovery", middle, whole).start()
second = [Node("second", "--no-discovery", middle).start()] if "--two" in sys.argv else []
line = Proxy(lambda: None if is_cut else middle.address)
holder = Node("holder", "--no-discovery", line, program=EARLIER).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
for _ in range(7):
    taker.accept([make(size=50_000) for _ in range(50)])
    time.sleep(0.3)
need(until(lambda: middle.submit(make()) == "busy"), "the pool in the middle did not fill")
is_cut, stamp = True, now() - 20_000
line.close()
root = make(created=stamp)
payments = holder.accept([root] + [make([] if "--flat" in sys.argv else [root], created=stamp) for _ in range(2999 if CONTROL else 8999)])
is_cut, counts, lacking = False, [], payments
while lacking and len(counts) < 16:
    time.sleep(4)
    held = {json.loads(it)["id"] for it in taker.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()}
    lacking = [it for it in lacking if id_of(it) not in held]
    counts.append(len(lacking))
say(sys.argv[1:], "lacking, every 4 s:", counts, [(payments.index(it), holder.get(it), middle.get(it), taker.get(it)) for it in lacking[:3]])
sys.exit(1 if len(counts) >= 8 and counts[7] else 0)  # Still lacking after 32 s.
