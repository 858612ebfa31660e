"""W326: W309's case, with one more clean restart before the follower asks. It gets neither the payment nor `overdue`.

In the control there is no second restart.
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
node.damage(late)
need(until(lambda: peer.lacks(id_of(late)), 20), "it did not expire")
time.sleep(2)
node.start()
need(until(node.is_ready), "it is not ready again")
time.sleep(3)
if not CONTROL:
    node.stop()
    need(until(node.start().is_ready))

is_told = False
for _ in range(5):
    page = node.json(f"/v1/admissions/page?wait=1s&after={cursor}")
    is_told, cursor = is_told or page["overdue"] or any(it["id"] == id_of(late) for it in page["admissions"]), page["next"]
say(f"damage found: {node.status()['damage_found']}")
print("the follower was told" if is_told else "the follower got neither the payment nor `overdue`")
sys.exit(int(not is_told))
