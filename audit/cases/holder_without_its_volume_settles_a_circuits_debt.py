"""W373: A node is pulling a backlog of 10,000 accepted payments through a full node, and has been shown their counts. The holder is killed, and
comes back without its pool's volume. It knows that, and says "no" to none of them. Yet its empty pool settles the circuit's debt (T292).
It is stopped to mount the volume, and so is the full node, whose own debt would mostly hide that. The node then gives 404 for the rest,
and a whole digest without them.

With --direct the node is pulling from the holder itself, over a thin line. In the control the holder stays down.
"""

import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, ROOT, Node, id_of, make, need, say, until

IS_DIRECT = "--direct" in sys.argv
holder = Node("holder", *PLAIN).start()
other = Node("other", *PLAIN, listens=True).start()
middle = Node("middle", *(PLAIN if IS_DIRECT else SMALL), "--max-upload", "100kB", listens=True).start()
far = Node("far", *PLAIN, middle, other, listens=IS_DIRECT).start()
if not IS_DIRECT:
    fill([middle])
backlog: list[bytes] = []
for _ in range(20):
    backlog += holder.accept([make() for _ in range(500)])
    time.sleep(0.2)
time.sleep(5)
holder.stop()
holder.flags += [far, "--max-upload", "100kB"] if IS_DIRECT else [middle]
holder.start()
need(until(lambda: far.status()["transactions"] > 1500, 60), "nothing crosses")
holder.kill()
time.sleep(2)
lacking = [it for it in backlog[::-40] if far.lacks(id_of(it))]
need(len(lacking) > 100 and far.recorded_gaps() and far.ask("/v1/digest")[0] == 503, "no debt is left")
if not CONTROL:
    holder.pool.rename(ROOT / "volume")
    holder.pool.mkdir()
    holder.start()
    say("the debt is settled:", until(lambda: not far.recorded_gaps(), 20), "while the holder says", holder.get(lacking[0]))
    holder.stop()
if not IS_DIRECT:
    middle.stop()
is_denied = until(lambda: far.get(lacking.pop()) == 404, 50, 1)
time.sleep(3)
digest = far.ask(f"/v1/digest?from_ms={int(id_of(backlog[0])[:16], 16)}&to_ms={int(id_of(backlog[-1])[:16], 16) + 1}")
say(f"denied: {is_denied}; the digest of the 10,000:", digest[0], digest[1][:16])
sys.exit(int(is_denied or digest[0] == 200))
