"""W1210: One of two nodes is retired into the other, which has had its payment from the flood already. The import says "Complete".
The successor now has the only copy. It is stopped cleanly, and its pool goes back to a snapshot. That is neither logged nor marked, and it
and its next peer give 404 and a digest without the payment. Release 0.2.1 logged and marked such a rollback.

With --repeat the client has also had `accepted` from the successor, as with `--copies 2`.

In the control the successor is down when the payment is accepted, so that it first gets it by the import.
"""

import shutil
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

successor = Node("successor", listens=True).start()
retired = Node("retired", successor).start()
need(until(retired.is_ready))
retired.pay(first := make())
need(until(lambda: successor.holds(first)))
successor.stop()
shutil.copytree(successor.pool, ROOT / "snapshot")

if not CONTROL:
    need(until(successor.start().is_ready) and until(retired.is_ready))
retired.pay(payment := make())
if not CONTROL:
    need(until(lambda: successor.holds(payment)))
    if "--repeat" in sys.argv:
        successor.pay(payment)
need(retired.stop() == 0)
if CONTROL:
    successor.start()
need(subprocess.run([BINARY, "import", retired.folder, "--api", successor.api], check=False).returncode == 0, "the import failed")
shutil.rmtree(retired.pool)

need(successor.stop() == 0)
successor.pool.rename(ROOT / "later")
(ROOT / "snapshot").rename(successor.pool)
peer = Node("peer", successor.start()).start()
need(until(lambda: peer.is_ready() and successor.is_ready(), 60))
is_denied = until(lambda: 404 in (successor.get(payment), peer.get(payment)), 40, 0.5)
is_marked, is_logged = (successor.folder / "pool-has-vanished").exists(), "has gone" in successor.log.read_text()
say("marked:", is_marked, "; logged:", is_logged, "; denied:", is_denied, "; digest:", successor.ask("/v1/digest")[0])
sys.exit(int(is_denied or not (is_marked and is_logged)))
