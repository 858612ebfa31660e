"""W2038. A node that was cut off is down while its payments expire. `import --dead-letters` saves them, to be handed back and paid again.
The node then adopts a longer `ttl`, and returns. The letters must not spread.

With --control it adopts only another network's name.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until
from importing import listing, run_import

OLD = ("--ttl", "10s", "--max-clock-error", "2s")
NEW = (*OLD, "--network", "other") if CONTROL else ("--ttl", "2h", "--max-clock-error", "2s")
peer, node = Node("peer", "--no-discovery", listens=True).start(*OLD), Node("node", "--no-discovery")
node.start(peer, *OLD)
need(until(node.is_ready))
peer.kill()
time.sleep(4)
node.accept([make() for _ in range(100)])
need(node.stop() == 0)
time.sleep(15)

other = Node("other", "--no-discovery").start(peer.start(*OLD), *OLD)
need(until(other.is_ready))
need(run_import(node.folder, peer, "--dead-letters", ROOT / "letters")[0] == 0, "the import failed")
need(len((ROOT / "letters").read_text().splitlines()) == 100, "not all became letters")
need(peer.stop() == 0 and other.stop() == 0)
status = subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *NEW], check=False).returncode
if status == 0:
    node.start(peer.start(*NEW), *NEW)
    time.sleep(8)
spread = len(listing(peer)) if status == 0 else 0
say(f"adopt exits with {status}; {spread} of 100 letters have reached the peer")
sys.exit(int(spread > 0))
