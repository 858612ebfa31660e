"""W1471. The volume of a node's folder is full, and `pool` has its own. A peer brings a revocation, which the node
heeds and stores in its pool, but cannot enter in `voids`. Over a minute later it is restarted, while that peer is down.
It searches only the last minute of its pool. So it serves the revocation, and accepts the leaked key's payments.

In the control the volume has room.
"""

import atexit
import subprocess
import sys
import time

from harness import CONTROL, Node, isolate, need, now, run, say, until

isolate()
from sponsoring import OWNER, OWNER_KEY, Sponsor, draft, tidewire

FLAGS = ["--owner", OWNER, "--max-clock-error", "2s"]
peer, hideout = Node("peer", *FLAGS, listens=True).start(), Node("hideout", *FLAGS).start()
node = Node("node", *FLAGS, peer)
node.folder.mkdir()
run(f"mount -t tmpfs -o size=2m none {node.folder}")
atexit.register(run, f"umount --lazy {node.folder}")
node.pool.mkdir()
run(f"mount -t tmpfs -o size=64m none {node.pool}")
need(until(node.start().is_ready))
thief = Sponsor("thief").start(hideout.api)
node.pay(thief.one_payment())
time.sleep(2)
if not CONTROL:
    subprocess.run(["cp", "/dev/zero", node.folder / "ballast"], capture_output=True, check=False)
tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", thief.key, "--api", peer.api)
need(until(lambda: node.submit(thief.endorse([draft(now())])[0]) == "void", 10, 0.5))
time.sleep(70)
peer.stop()
need(node.stop() == 0)
(node.folder / "ballast").unlink(missing_ok=True)
node.start()
time.sleep(3)
answer = node.submit(thief.endorse([draft(now())])[0])
say("the thief gets", answer, "; voids:", len(node.status()["owner"]["voids"]))
sys.exit(int(answer == "accepted"))
