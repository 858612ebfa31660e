"""N4: No attacker. One damaged record keeps everything else that a node accepts, then or later, from every other node.

The node accepts a parent, 200 children and 20 unrelated payments while it is alone. The parent's record is damaged,
and the node joins four listeners. Each takes the children for orphans, finds the node over its share of those, and
asks it for nothing that is stamped later than the lost parent (`Orphans::limit_of`).

With --control the parent has only 20 children, which fit the share. It fails if an unrelated payment reaches no
listener.
"""

import os
import sys
import time

from harness import CONTROL, Node, id_of, make, now, say, until

Node.timeout_s = 120

limit = 40
listeners = [Node("node", listens=True).start()]
listeners += [Node("node", *listeners, listens=True).start() for _ in range(3)]
assert until(lambda: all(it.is_ready() for it in listeners), 60)

origin, parent = Node("node").start(), make(created=now() - 60_000, payload=390)
count = 20 if CONTROL else 200
children = [make([id_of(parent)], created=now() - 59_000 + 8000 * at // count, payload=350) for at in range(count)]
earlier = [make(created=now() - 50_000 + 2000 * at, payload=390) for at in range(20)]
txs = [parent] + children + earlier
assert all(set(origin.batch(txs[at : at + 1000])) == {"accepted"} for at in range(0, len(txs), 1000))
origin.process.terminate(), origin.process.wait()
for path in origin.segments():
    with open(path, "r+b") as file:
        if (at := file.read().find(parent)) >= 0:
            os.pwrite(file.fileno(), bytes([parent[100] ^ 1]), at + 100)
origin.launch(*listeners)

began, later, codes = time.time(), [], []
time.sleep(10)
while time.time() - began < limit - 10:
    later.append(make(payload=390))
    codes.append(origin.submit(later[-1]))
    time.sleep(1)
time.sleep(10)
nowhere = lambda txs: sum(not any(it.holds(tx) for it in listeners) for tx in txs)
accepted, status = [tx for tx, code in zip(later, codes) if code == "accepted"], origin.status()
say(f"{limit} s after it joined, with {status['peers']['outbound']} links and {status['damage_found']} damage found:")
say(
    f"  {nowhere(earlier)} of the {len(earlier)} earlier payments, and {nowhere(accepted)} of the {len(accepted)} accepted since, are at no listener"
)
say(
    "  orphan bytes at the listeners:",
    [it.status()["orphan_bytes"] for it in listeners],
    "ready:",
    [it.is_ready() for it in listeners],
)
say("  they answer", {it.get(earlier[0]) for it in listeners}, "for the first of them")
sys.exit(nowhere(earlier + accepted) > 0)
