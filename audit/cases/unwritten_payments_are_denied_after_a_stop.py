"""W1304: A node's disk fills. It serves a payment of a peer's that it cannot write. That peer dies, and the node is stopped cleanly.
Half a minute after its next start it calls that absent.

With --control the disk has room.
"""

import atexit
import subprocess
import sys
import time

from harness import CONTROL, Node, Proxy, id_of, isolate, make, need, run, say, until
from thin_line import states_of

isolate()
other, is_open = Node("other", "--no-discovery", listens=True).start(), False
node = Node("node", "--no-discovery", Proxy(lambda: other.address if is_open else None), listens=True)
node.folder.mkdir()
run(f"mount -t tmpfs -o size=32m none {node.folder}")
atexit.register(run, f"umount --lazy {node.folder}")
node.start()
holder = Node("holder", "--no-discovery", node).start()
need(until(lambda: holder.is_ready() and node.is_ready(), 60))
holder.accept([make() for _ in range(50)])
time.sleep(3)

if not CONTROL:
    subprocess.run(["cp", "/dev/zero", node.folder / "ballast"], capture_output=True, check=False)
ids = [id_of(it) for it in holder.accept([make(size=5000)])]
time.sleep(3)
say("before the stop:", states_of(node, ids))
holder.kill()
time.sleep(2)
need(node.stop() == 0)
is_open = True
node.start()
time.sleep(40)
states = states_of(node, ids)
say("after it:", states)
sys.exit(int("absent" in states))
