"""W109: A page's `next` vouches for payments that a wrong clock hid from its follower, so a sound node skips them.

A follower is away while 100 payments come, and another follower has a checkpoint taken. The clocks of their node and of its only
peer then jump three hours ahead, the peer's with a new folder. The follower reads one page there, and moves with its `next` to a node whose clock is right,
and which holds the 100 for two hours more. It must be given them. With --control nobody else follows, so there is no such checkpoint.
"""

import shutil
import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, say, until

AHEAD_MS = 3 * 3_600_000
hub, sound = Node("hub", "--no-discovery", listens=True), Node("sound", "--no-discovery", listens=True)
hub.start(sound), sound.start(hub)
peer = Node("peer", "--no-discovery", hub, listens=True).set_clock_error(0).start()
node = Node("node", "--no-discovery", peer).set_clock_error(0).start()
need(until(lambda: all(it.is_ready() for it in (hub, sound, peer, node)), 60), "the nodes are not ready")
cursor = node.json("/v1/admissions/page?from=now")["next"]
time.sleep(12)
payments = {id_of(it) for it in sound.accept([make() for _ in range(100)])}
need(until(lambda: node.status()["transactions"] == 100), "they did not spread")
if not CONTROL:
    node.json("/v1/admissions/page")
time.sleep(6)

peer.kill()
shutil.rmtree(peer.folder)
peer.flags.remove(hub)
node.set_clock_error(AHEAD_MS), peer.set_clock_error(AHEAD_MS).start()
need(until(lambda: node.status()["transactions"] == 0, 40), "the node did not hide them")
# A new payment, so that the page is not empty and any ledger would save its `next`.
need(until(lambda: node.submit(make(created=now() + AHEAD_MS)) == "accepted", 20, 0.5), "the node takes nothing")
page = node.json(f"/v1/admissions/page?after={cursor}")
given = {it["id"] for it in page["admissions"]}
need(until(lambda: sound.is_ready() and all(map(sound.holds, payments))), "the sound node is not")
for _ in range(8):
    page = sound.json(f"/v1/admissions/page?wait=1s&after={page['next']}")
    given.update(it["id"] for it in page["admissions"])
say(f"the follower was given {len(given & payments)} of the 100. The last page has more={page['more']} and partial={page['partial']}")
sys.exit(not given >= payments)
