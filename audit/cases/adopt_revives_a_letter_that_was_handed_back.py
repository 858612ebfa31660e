"""W2038. A node that is cut off files letters, and the operator hands them back to be paid again. It then adopts a longer `ttl`.
The runbook says of letters that no node takes those bytes any more, so they must not spread.

With --control it adopts only another network's name.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, id_of, make, need, say, until
from importing import listing

OLD = ("--ttl", "10s", "--max-clock-error", "2s")
NEW = (*OLD, "--network", "other") if CONTROL else ("--ttl", "2h", "--max-clock-error", "2s")
peer, node = Node("peer", "--no-discovery", listens=True).start(*OLD), Node("node", "--no-discovery")
node.start(peer, *OLD)
need(until(node.is_ready))
peer.kill()
time.sleep(4)
payments = node.accept([make() for _ in range(100)])
need(until(lambda: any(node.folder.glob("*.dead-letters"))))
time.sleep(2)
letters = subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder, "--remove"], text=True).split()
need(letters == [id_of(it) for it in payments], "not all became letters")
need(node.stop() == 0)
status = subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *NEW], check=False).returncode
if status == 0:
    node.start(peer.start(*NEW), *NEW)
    time.sleep(8)
spread = len(set(letters) & set(listing(peer))) if status == 0 else 0
say(f"adopt exits with {status}; {spread} of {len(letters)} letters have reached the peer")
sys.exit(int(spread > 0))
