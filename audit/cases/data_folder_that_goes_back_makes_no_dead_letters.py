"""L1207: `pool` has a volume of its own, as the store's page advises. The node accepts payments while its peer is down. Then the volume
with the rest of its folder goes back to a snapshot, as when a machine is restored, and `pool` stays whole. The start says nothing.
The payments expire undelivered, and are deleted: no log, counter or dead letter names them.

In the control the folder does not go back. With --wiped it is emptied, but for `pool`, and the payments do become dead letters.
"""

import atexit
import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, id_of, isolate, make, need, run, say, until

FLAGS = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"]
isolate()
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer)
node.pool.mkdir(parents=True)
run(f"mount -t tmpfs -o size=64m none {node.pool}")
atexit.register(run, f"umount --lazy {node.pool}")
need(until(node.start().is_ready))
node.accept([make() for _ in range(10)])
time.sleep(3)
shutil.copytree(node.folder, snapshot := ROOT / "snapshot", ignore=shutil.ignore_patterns("pool"))

peer.stop()
ids = set(map(id_of, node.accept([make() for _ in range(20)])))
time.sleep(2)
need(node.stop() == 0)
if not CONTROL:
    for file in node.folder.iterdir():
        file == node.pool or file.unlink()
    if "--wiped" not in sys.argv:
        shutil.copytree(snapshot, node.folder, dirs_exist_ok=True)
logged = len(node.log.read_text())
node.start()
need(all(node.get(it) == 200 for it in ids), "the pool is not whole")
time.sleep(22)
need(until(peer.start().is_ready))

letters = lambda: set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
until(lambda: ids <= letters(), 30, 0.5)
say(f"{len(ids - letters())} of 20 are no dead letters; the node holds {node.status()['transactions']}, and the peer {peer.status()['transactions']}")
say([it for it in node.log.read_text()[logged:].splitlines() if " INFO " not in it])
sys.exit(int(bool(ids - letters())))
