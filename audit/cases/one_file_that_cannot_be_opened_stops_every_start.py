"""H104: OP1, KP7: a node does not start if one segment, the `roll` or the watermark gives EIO when it is opened.

It can do without each of them, and starts if the same file is removed, or fails when it is read. With --control no file fails.
"""

import struct
import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

library, note = compile_library("bad_inode"), ROOT / "bad-inode"
failures = 0
for kind in ("segment", "roll", "synced"):
    node = Node(kind)
    node.environment.update(LD_PRELOAD=library, BAD_INODE=str(note))
    for _ in range(3):
        payment = node.start().pay(make())
        time.sleep(1.5)
        need(node.stop() == 0)
    if not CONTROL:
        note.write_bytes(struct.pack("Q", (node.segments()[0] if kind == "segment" else node.pool / kind).stat().st_ino))
    for _ in range(2):
        if node.process.poll() is not None:
            node.launch()
            until(lambda node=node, payment=payment: node.process.poll() is not None or node.get(payment) == 200, 20)
    is_served = node.get(payment) == 200
    say(f"{kind}: " + ("it serves the rest" if is_served else node.log.read_text().splitlines()[-1].replace(str(ROOT), "")))
    failures += not is_served
    node.kill()
    note.unlink(missing_ok=True)
print(f"files that kept the node from starting: {failures} of 3")
sys.exit(1 if failures else 0)
