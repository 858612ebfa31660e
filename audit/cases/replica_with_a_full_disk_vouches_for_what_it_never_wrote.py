"""W2037. A peer's disk fills. It admits a batch that it cannot write, agrees in comparisons, and is stopped cleanly, which loses that batch.
The batch's source is retired. The node is stopped cleanly, and one of the batch is damaged. That peer comes back with room, vouches
alone, and is stopped again. The node then denies the payment, as its other peer has done since the vouching.

With --control that peer is stopped before the batch.
"""

import atexit
import subprocess
import sys
import time

from harness import CONTROL, Node, isolate, make, need, run, say, until

isolate()
node = Node("node", "--no-discovery", listens=True).start()
full = Node("full", "--no-discovery", node)
full.folder.mkdir()
run(f"mount -t tmpfs -o size=32m none {full.folder}")
atexit.register(run, f"umount --lazy {full.folder}")
full.start()
source = Node("source", "--no-discovery", node).start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, full, source))))
source.pay(make())
time.sleep(4)

subprocess.run(["cp", "/dev/zero", full.folder / "ballast"], capture_output=True, check=False)
if CONTROL:
    need(full.stop() == 0)
payments = source.accept([make() for _ in range(40)])
time.sleep(10)
need(full.stop() == 0 and source.stop() == 0 and node.stop() == 0)

(full.folder / "ballast").unlink()
node.damage(lost := payments[-2])
node.start()
full.start()
other = Node("other", "--no-discovery", node).start()
time.sleep(25)
say("at the other peer:", answers := [other.get(lost)])
need(full.stop() == 0)
time.sleep(8)
answers.append(node.get(lost))
say("at the node:", answers[-1], node.status()["may_lack"])
sys.exit(int(404 in answers))
