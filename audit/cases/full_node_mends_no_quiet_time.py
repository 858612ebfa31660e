"""N137: A full node loses payments that it had accepted to damage, and never fetches them again, though its peer holds them.

By default one record is damaged and found while the peer is down, and the node is restarted before the peer is back.
With --wide there is no restart, and the peer stays: 128 kB of a quiet time are overwritten, which is 300 payments in 300 slices.
With --chain 150 are hit, and each is the child of the one before.
With --cut the file is cut short there instead, so its index is gone too. With --stopped the node is not running meanwhile.
With --control there is no restart, or only 10 are hit.
"""

import os
import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, id_of, make, need, now, say, until

CHAIN = "--chain" in sys.argv
WIDE = "--wide" in sys.argv or CHAIN
peer = Node("peer", *PLAIN, listens=True).start()
full = Node("full", *SMALL, peer).start()
need(until(full.is_ready))
paid: list[bytes] = []
for at in range(600):
    paid.append(make(paid[-1:] if CHAIN else [], created=now() - 100_000 + 100 * at))
full.accept(paid)
need(until(lambda: peer.status()["transactions"] == 600))
fill([full])
before = full.status()["transactions"]
if WIDE:
    lost = paid[100 : 110 if CONTROL else 250 if CHAIN else 400]
    if "--stopped" in sys.argv:
        full.stop()
    with full.open_segment_with(lost[0]) as file:
        file.seek(0)
        data = file.read()
        start, end = data.index(lost[0]), data.index(lost[-1]) + 100
        os.pwrite(file.fileno(), bytes(end - start), start)
        if "--cut" in sys.argv:
            lost = [it for it in paid[100:] if it in data]
            file.truncate(start)
    if "--stopped" in sys.argv:
        full.start()
else:
    lost = paid[100:101]
    peer.stop()
    full.damage(lost[0])
need(full.get(lost[0]) != 200 and until(lambda: full.status()["damage_found"]), "the damage was not found")
time.sleep(3)
if not WIDE:
    if not CONTROL:
        full.stop()
        full.start()
    peer.start()
lacking = lambda: [it for it in lost if full.lacks(id_of(it))]
until(lambda: not lacking(), 60, 2)
say(f"it lacks {len(lacking())} of the {len(lost)}; it held {before}, and holds {full.status()['transactions']}")
for it in lacking()[:1]:
    say("GET:", full.get(it), "at the peer:", peer.get(it), "sent again:", full.submit(it))
sys.exit(int(bool(lacking())))
