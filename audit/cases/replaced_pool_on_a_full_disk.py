"""H2041. A node's `pool` is a volume of its own, and the disk of its folder is full. The pool goes back to a snapshot.
The node must start, and mark the loss, as it did when that took only an empty file.

With --vanished the volume comes back empty. With --control the disk has room.
"""

import atexit
import shutil
import subprocess
import sys
import time

from harness import CONTROL, ROOT, Node, isolate, make, need, run, say, until

isolate()
node, peer, newcomer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer", "newcomer")]
for path in (node.folder, node.pool):
    path.mkdir()
    run(f"mount -t tmpfs -o size=32m none {path}")
atexit.register(run, f"umount --lazy {node.folder}")
peer.start()
node.start(peer)
need(until(node.is_ready))
node.accept([make() for _ in range(100)])
need(node.stop() == 0)
shutil.copytree(node.pool, ROOT / "snapshot")
node.start(peer)
need(until(node.is_ready))
later = node.accept([make() for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)

for file in node.pool.iterdir():
    file.unlink()
if "--vanished" not in sys.argv:
    shutil.copytree(ROOT / "snapshot", node.pool, dirs_exist_ok=True)
if not CONTROL:
    subprocess.run(["cp", "/dev/zero", node.folder / "ballast"], capture_output=True, check=False)
newcomer.start()
node.launch(newcomer)
need(until(lambda: node.process.poll() is not None or node.ask("/healthz")[0] == 200))
is_denied = node.process.poll() is None and until(lambda: node.get(later[0]) == 404, 15, 0.5)
is_marked = (node.folder / "pool-has-vanished").exists()
say("exit status:", node.process.poll(), "; GET:", node.get(later[0]), "; marked:", is_marked)
say(*node.log.read_text().splitlines()[-4:])
sys.exit(int(is_denied or not is_marked or node.process.poll() is not None))
