"""H22: Nodes that hold the same stay unsure, once a holder that could not read has been restarted.

Two of three nodes are wiped while the third cannot read. It is killed, and starts again with a sound disk. All three
soon hold everything, and go on answering `not_ready`. With --control its disk recovers without a restart. Needs `cc`.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, until

OUTAGE = ROOT / "reads-fail"
nodes = holder, *others = [Node(name, listens=True) for name in ("holder", "one", "two")]
holder.environment.update(LD_PRELOAD=compile_library("failing_reads"), OUTAGE=str(OUTAGE))
for node in nodes:
    node.start(*nodes)
need(until(lambda: all(node.is_ready() for node in nodes), 20), "the nodes are not ready")
payments = holder.accept([make() for _ in range(1000)])
time.sleep(3)
holder.stop()
need(until(holder.start(*nodes).is_ready, 20), "the holder is not ready")

OUTAGE.touch()
for node in others:
    node.kill()
    shutil.rmtree(node.folder)
for node in others:
    node.start(*nodes)
time.sleep(6)
if not CONTROL:
    holder.kill()
OUTAGE.unlink()
if not CONTROL:
    holder.start(*nodes)
is_whole = until(lambda: all(node.ask("/v1/digest")[0] == 200 for node in nodes), 30, 0.1)
print("held, and the status of a digest:", [(it.status()["transactions"], it.ask("/v1/digest")[0]) for it in nodes])
sys.exit(0 if is_whole else 1)
