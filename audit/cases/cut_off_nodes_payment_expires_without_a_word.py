"""L472: A node accepts payments while its peer is down for longer than a `ttl`. All clocks are right. They expired, and nothing said that
they had reached nobody. They must be logged, counted and listed as dead letters, and one that the peer had must not be.

With --killed the node is down too when they expire. With --imported they come by an import. With --full its folder's volume has no
room for them at first.
"""

import atexit
import subprocess
import sys
import time

from harness import BINARY, Node, id_of, isolate, make, need, run, say, until

FLAGS = ["--ttl", "12s", "--max-clock-error", "2s"]


def dead_letters(*words: str) -> list[str]:
    command = [BINARY, "dead-letters", "--data-dir", str(node.folder), *words]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout.split()


if "--full" in sys.argv:
    isolate()
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer)
if "--full" in sys.argv:
    node.folder.mkdir()
    run(f"mount -t tmpfs -o size=16m none {node.folder}")
    atexit.register(run, f"umount --lazy {node.folder}")
need(until(node.start().is_ready))
node.pay(delivered := make())
need(until(lambda: peer.holds(delivered) and node.status()["unbroadcast"] == 0))
peer.stop()
payments = [parent := make(), make([parent])]
source = Node("source", *FLAGS).start() if "--imported" in sys.argv else node
for payment in payments:
    source.pay(payment)
if source is not node:
    source.stop()
    subprocess.run([BINARY, "import", source.folder, "--api", node.api], check=True)
if "--killed" in sys.argv:
    time.sleep(0.5)
    node.kill()
if "--full" in sys.argv:
    subprocess.run(["cp", "/dev/zero", node.folder / "ballast"], capture_output=True, check=False)
time.sleep(20)
(node.folder / "ballast").unlink(missing_ok=True)
peer.start()
if "--killed" in sys.argv:
    node.start()
need(until(node.is_ready, 40))

until(lambda: dead_letters(), 20, 0.5)
findings = {
    "logged": "have expired with no sign" in node.log.read_text(),
    "counted": until(lambda: node.status().get("dead_letters") == 2, 3),
    "in the metrics": b"\ntidewire_dead_letters 2\n" in node.ask("/metrics")[1],
    "listed": dead_letters() == [id_of(it) for it in payments],
    "not stamped anew": [it.status()["transactions"] for it in (node, peer)] == [0, 0],
}
node.kill()
node.start()
findings["counted once after a restart"] = not until(lambda: node.status().get("dead_letters") != 2, 2)
findings["given whole"] = dead_letters("--whole", "--format", "hex", "--remove") == [it.hex() for it in payments]
findings["removed"] = not dead_letters() and until(lambda: node.status().get("dead_letters") == 0, 3)
say(findings)
sys.exit(int(not all(findings.values())))
