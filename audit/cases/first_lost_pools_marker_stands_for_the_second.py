"""W2020. A node has two old pools aside in its folder, and its only peer has given up its own both times.
The operator imports the first. The peer then has the last of that one, and must not thereby vouch for the second.

With --control the peer keeps its second pool.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

nodes = node, peer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer")]
node.start(peer)
peer.start(node)
payment = b""
for name in ("pool.first", "pool.second"):
    need(until(lambda: all(it.is_ready() for it in nodes)))
    [payment] = peer.accept([make()])
    time.sleep(5)
    need(node.stop() == 0 and peer.stop() == 0)
    node.pool.rename(node.folder / name)
    if name == "pool.first" or not CONTROL:
        shutil.rmtree(peer.pool)
    node.start(peer)
    peer.start(node)
    need(until(lambda: all(it.is_ready() for it in nodes)))
    (peer.folder / "pool-has-vanished").unlink(missing_ok=True)

command = [BINARY, "import", str(node.folder / "pool.first"), "--api", node.api]
say(subprocess.run(command, capture_output=True, text=True, check=False))
is_denied = until(lambda: node.get(payment) == 404, 20, 0.5)
say("GET:", node.get(payment), "; a digest counts:", node.json("/v1/digest").get("count"))
sys.exit(int(is_denied))
