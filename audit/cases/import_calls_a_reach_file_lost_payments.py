"""T280: A sector fails for a while, so a segment goes into quarantine with its `.reach`. The node is stopped, and the disk
recovers. The import then delivers every payment, but takes the `.reach` for a segment that has lost its records. So it
exits with 3, and a retirement never ends.

In the control the `.reach` is removed first.
"""

import struct
import sys

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until
from importing import holds_just, run_import

node = Node("node", "--max-pool-size", "16MiB")
node.environment.update(LD_PRELOAD=compile_library("bad_sector"), BAD_SECTOR=str(ROOT / "bad"))
payments = node.start().accept([make() for _ in range(3000)])
node.stop()
need(until(lambda: "-" in node.segments()[0].name) if node.start() else False)
(ROOT / "bad").write_bytes(struct.pack("qq", node.segments()[0].stat().st_ino, 0))
need(until(lambda: node.get(payments[0]) and any(node.pool.glob("*.reach")), 30, 0.2), "nothing is in quarantine")
node.stop()
if CONTROL:
    [it.unlink() for it in node.pool.glob("*.reach")]
status: int = run_import(node.folder, successor := Node("successor").start())[0]
need(holds_just(successor, payments))
say(f"all have arrived, and the status is {status}")
sys.exit(int(status != 0))
