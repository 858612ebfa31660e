"""L1205: A node accepts payments while its peer is down, and its folder's volume is full when they expire, so their dead letters
wait for room. `pool` has a volume of its own, as the store's page advises.
The node is restarted cleanly, and then the disk gets room. "Restarting is safe", but they are gone, and neither counter nor alert shows them.

In the control the node is not restarted.
"""

import atexit
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, isolate, make, need, run, say, until

FLAGS = ["--ttl", "12s", "--max-clock-error", "2s"]
isolate()
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer)
node.folder.mkdir()
run(f"mount -t tmpfs -o size=16m none {node.folder}")
atexit.register(run, f"umount --lazy {node.folder}")
node.pool.mkdir()
run(f"mount -t tmpfs -o size=64m none {node.pool}")
need(until(node.start().is_ready))
peer.stop()
ids = list(map(node.pay, [parent := make(), make([parent])]))
time.sleep(3)
subprocess.run(["cp", "/dev/zero", node.folder / "ballast"], capture_output=True, check=False)
time.sleep(15)
say("before:", [it for it in node.ask("/metrics")[1].decode().splitlines() if it.startswith("tidewire_dead")])
if not CONTROL:
    need(node.stop() == 0)
    node.start()
(node.folder / "ballast").unlink()
peer.start()

letters = lambda: subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split()
until(lambda: letters() == ids, 15, 0.5)
say(len(letters()), "of 2 are dead letters;", [it for it in node.ask("/metrics")[1].decode().splitlines() if it.startswith("tidewire_dead")])
sys.exit(int(letters() != ids))
