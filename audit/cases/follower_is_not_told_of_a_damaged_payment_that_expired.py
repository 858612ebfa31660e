"""W309: A payment comes late, its node is killed, and it expires before that is back. A follower that had yet to read it is told `overdue`,
unless one bit of the payment was damaged: then it is told nothing.

With --control there is no damage.
"""

import sys
import time

from harness import CONTROL, Node, framed, id_of, make, need, now, say, until

LIFE_MS = 7_320_000

peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", peer).start()
need(until(node.is_ready), "it is not ready")
node.pay(make())
cursor, late = node.json("/v1/admissions/page")["next"], make(created=now() - LIFE_MS + 10_000)
need(b"accepted" in node.ask("/v1/imports", framed([late]))[1], "the late payment was refused")
node.pay(make())
need(until(lambda: peer.holds(late), 8), "it did not spread")
node.kill()
if not CONTROL:
    node.damage(late)
need(until(lambda: peer.lacks(id_of(late)), 20), "it did not expire")
time.sleep(2)
node.start()
need(until(node.is_ready), "it is not ready again")

is_told = False
for _ in range(5):
    page = node.json(f"/v1/admissions/page?wait=1s&after={cursor}")
    is_told, cursor = is_told or page["overdue"] or any(it["id"] == id_of(late) for it in page["admissions"]), page["next"]
say(f"damage found: {node.status()['damage_found']}")
print("the follower was told" if is_told else "the follower got neither the payment nor `overdue`")
sys.exit(int(not is_told))
