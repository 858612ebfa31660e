"""T79: A listener that is fed through a node that only dials is never ready while some clients' clocks are off.

Default settings, and 1,000 payments a second at the other listener. A tenth are stamped up to 100 s off, or with --ahead all
are 1.5 s ahead. In the control all clocks are right.
"""

import random
from harness import *

a, b = Node("a", listens=True).start(), Node("b", listens=True).start()
dialler = Node("dialler", a, b).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
error = lambda: 0 if CONTROL else 1500 if "--ahead" in sys.argv else random.randint(-100_000, 100_000) * (random.random() < 0.1)
began, looks, reasons = time.time(), [], set()
for turn in range(700):
    a.batch([make(created=now() + error()) for _ in range(100)])
    if turn >= 100:
        looks.append(b.is_ready())
    time.sleep(max(0, began + turn / 10 - time.time()))
say(f"ready in {sum(looks)} of {len(looks)} looks in 60 s; {b.cpu_seconds():.1f} s of CPU; {b.status()['not_ready']}")
stopped = time.time()
until(b.is_ready, 60)
say(f"ready {time.time() - stopped:.1f} s after the load has ended")
sys.exit(sum(looks) < len(looks) / 2)
