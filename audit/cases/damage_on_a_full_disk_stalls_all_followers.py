"""H107: A node's disk is full, and one bit is damaged in a payment that is nobody's parent. Followers that have yet to pass it get nothing from
the next child on, though the node serves all of that by its ID, and a listing with partial=true never ends.

With --control the disk has room.
"""

import atexit
import contextlib
import sys
import time

from harness import CONTROL, NODES, Node, id_of, isolate, make, need, run, say, until

isolate()
peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", peer)
node.folder.mkdir()
run(f"mount -t tmpfs -o size=16m tmpfs {node.folder}")
atexit.register(run, f"umount -l {node.folder}")
node.start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
victim, parent = make(), make()
intact = [parent, make([parent]), *(make() for _ in range(5000))]
node.accept([victim, *intact])
need(until(lambda: peer.holds(intact[-1])), "the payments did not spread")
node.stop()
node.start()
need(until(node.is_ready), "it is not ready again")
if not CONTROL:
    with contextlib.suppress(OSError):
        (node.folder / "another-programs-file").write_bytes(bytes(16 << 20))
node.damage(victim)
node.get(victim)
need(until(lambda: node.status()["damage_found"] > 0), "the damage was not found")

given: set[str] = set()
wanted, after, deadline = set(map(id_of, intact)), "", time.time() + 40
while wanted - given and time.time() < deadline:
    page = node.json(f"/v1/admissions/page?partial=true{after}")
    given.update(it["id"] for it in page["admissions"])
    after = f"&after={page['next']}"
listing = node.ask("/v1/admissions?follow=false&partial=true", timeout=15)[0]
say(f"a GET of the last gives {node.get(intact[-1])}; a listing with partial=true gives {listing or 'no end in 15 s'}")
print(f"intact payments with intact ancestors that a follower did not get in 40 s: {len(wanted - given)} of {len(wanted)}")
sys.exit(int(bool(wanted - given)))
