"""T99: a fault costs only time, and here there is none. A node that is `busy` must not stop the reads of others.

One listener has `--max-upload 100kB`, and its clients offer 120 kB/s for a minute, so it rightly refuses a sixth. All that it
accepts is everywhere within about a second. One payment in fifty has a stamp that is 10 to 100 s old, which is allowed. For as
long as that lasts, one of its three sound peers gives no 404 for any stamp, however old.
With --control no stamp is late.
"""

import random

from harness import *

capped = Node("capped", "--no-discovery", "--max-upload", "100kB", listens=True)
first, *_ = sound = [Node(f"sound{at}", "--no-discovery", listens=True) for at in range(3)]
for node in NODES:
    node.start(*[it for it in NODES if it is not node])
others = [*sound, Node("near", "--no-discovery", *sound, capped).start(), Node("far", "--no-discovery", *sound).start()]
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in NODES)))
stamp = lambda: now() - (random.randint(10_000, 100_000) if random.random() < 0.02 and not CONTROL else 0)
began, history, refusals, asked, late = time.time(), [], [0] * len(others), 0, 0
for step in range(600):
    time.sleep(max(0, began + step / 10 - time.time()))
    history.append(capped.accepted([make(created=stamp()) for _ in range(30)]))
    first.batch([make() for _ in range(10)])
    if step >= 200 and step % 10 == 0:
        asked += 1
        late += sum(not node.holds(it) for node in others for it in history[-30][:3])
        refusals = [count + (node.get(make(created=now() - 3_000_000)) == 503) for count, node in zip(refusals, others)]
say(f"accepted {sum(map(len, history))} of 18000; {late} samples took over 3 s")
say(f"of the last {asked} s, the three sound listeners, near and far refused a 404 for a stamp of 50 minutes ago in", refusals)
sys.exit(1 if max(refusals) > 0.75 * asked else 0)
