"""L472: Payments that have reached a peer are no dead letters: not under load, after a cut that has healed, after a kill, or if they were
imported. Nor are those of a network of one, which has nobody to deliver to.
"""

import subprocess
import sys
import time

from harness import BINARY, NODES, Node, make, need, say, until

FLAGS = ["--ttl", "25s", "--max-clock-error", "2s"]
peer = Node("peer", *FLAGS, listens=True).start()
node, lone = Node("node", *FLAGS, peer).start(), Node("lone", *FLAGS).start()


def pay_for(seconds: float, *nodes: Node) -> None:
    ends_at = time.time() + seconds
    while time.time() < ends_at:
        for it in nodes:
            it.batch([parent := make(), make([parent]), *(make() for _ in range(20))])
        time.sleep(0.02)


need(until(node.is_ready))
pay_for(2, *NODES)
lone.stop()
subprocess.run([BINARY, "import", lone.folder, "--api", node.api], check=True)
lone.start()
pay_for(1, node, peer)
peer.kill()
pay_for(3, node)
node.kill()
need(until(peer.start().status) and until(node.start().is_ready))
pay_for(10, node, peer)
need(until(lambda: all(it.status()["transactions"] == 0 for it in NODES), 40, 0.5), "they did not expire")
time.sleep(3)
counts = [it.status().get("dead_letters", 0) for it in NODES]
say("dead letters:", counts)
sys.exit(int(any(counts)))
