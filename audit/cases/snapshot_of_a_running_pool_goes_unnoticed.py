"""W372: A snapshot of a node's pool is taken while it runs. It accepts another payment while its peer is down, and is stopped cleanly.
Its pool goes back to the snapshot. Neither it nor its peer may deny the payment or give a digest, until the later pool is imported.

With --alone it is a network of one, which also waits until the mark is removed. In the control the snapshot is taken while it is stopped.
"""

import shutil
import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, NODES, ROOT, Node, make, need, say, until

peers = [] if "--alone" in sys.argv else [Node("peer", "--no-discovery", listens=True).start()]
node = Node("node", "--no-discovery", *peers).start()
need(until(node.is_ready))
node.pay(first := make())
need(until(lambda: all(it.holds(first) for it in peers)), "the payment did not spread")
time.sleep(1)
# The pause makes the copy one of a single moment, as a volume's snapshot is.
node.stop() if CONTROL else node.process.send_signal(signal.SIGSTOP)
shutil.copytree(node.pool, ROOT / "snapshot")
node.start() if CONTROL else node.process.send_signal(signal.SIGCONT)
need(until(node.is_ready))
for peer in peers:
    peer.stop()
node.pay(payment := make())
need(node.stop() == 0, "the stop was not clean")

node.pool.rename(ROOT / "latest")
(ROOT / "snapshot").rename(node.pool)
for each in NODES:
    each.start()
is_denied = until(lambda: any(it.get(payment) == 404 or it.ask("/v1/digest")[0] == 200 for it in NODES), 10, 0.5)
is_logged = "has gone" in node.log.read_text()
say("denied:", is_denied, "; logged:", is_logged)

subprocess.run([BINARY, "import", ROOT / "latest", "--api", node.api], check=True)
if not peers:
    (node.folder / "pool-has-vanished").unlink(missing_ok=True)
is_over = until(lambda: all([it.get(payment), it.get(make()), it.ask("/v1/digest")[0]] == [200, 404, 200] for it in NODES))
say("over after the import:", is_over)
sys.exit(int(is_denied or not is_logged or not is_over))
