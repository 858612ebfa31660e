"""W2035. A node accepts payments, and its peer confirms them and is retired. The node's disk is full, and its sealed segment is cut short.
It starts, logs the loss, and denies nothing. It is stopped cleanly, the disk gets room, and it starts again.
It has forgotten the loss: beside a new peer, accepted payments get 404.

With --removed the segment is gone. With --control the disk has room.
"""

import atexit
import os
import subprocess
import sys
import time

from harness import CONTROL, Node, id_of, isolate, make, need, now, run, say, until
from thin_line import states_of

isolate()
node = Node("node", "--no-discovery", listens=True)
node.folder.mkdir()
run(f"mount -t tmpfs -o size=32m none {node.folder}")
atexit.register(run, f"umount --lazy {node.folder}")
node.start()
holder = Node("holder", "--no-discovery", node).start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, holder))))
# A minute of stamps, so that the list of losses does not fit in the page that the segment's count gives back.
payments = node.accept([make(created=now() - 60 * age) for age in range(1000, 0, -1)])
time.sleep(4)
need(holder.stop() == 0 and node.stop() == 0)
node.start()
time.sleep(3)
need(node.stop() == 0)
(segment,) = (it for it in node.segments() if payments[50] in it.read_bytes())
if "--removed" in sys.argv:
    segment.unlink()
else:
    os.truncate(segment, segment.read_bytes().index(payments[50]))

ballast = node.folder / "ballast"
ballast.touch()
if not CONTROL:
    subprocess.run(["cp", "/dev/zero", ballast], capture_output=True, check=False)
node.start()
time.sleep(6)
say("on the first start:", node.get(payments[50]), "damage found:", node.status()["damage_found"])
need(node.stop() == 0)

ballast.unlink()
node.start()
newcomer = Node("newcomer", "--no-discovery", node).start()
until(lambda: node.get(payments[50]) != 503, 50, 0.5)
states = states_of(node, [id_of(it) for it in payments])
say("on the second:", states, "damage found:", node.status()["damage_found"], node.status()["may_lack"])
sys.exit(int("absent" in states))
