"""L63: The store deletes a `.rest` that holds the only copy of confirmed payments, after a small mishap to the file beside it.

A backup from when a segment had 50 of its 100 payments is renamed into place while the node runs, which keeps all. The node is stopped. Then, by $HOW:
away: the segment's file is moved away, the node starts, and the file is renamed back. cut: it loses its last 100 bytes, which is one payment.
header: one byte of the `.rest`'s header is damaged, which is none. In the control no backup is renamed into place.
"""

from harness import *

HOW = os.environ.get("HOW", "away")
node = Node("node").start()
paid = node.accept([make() for _ in range(50)])
file = node.segments()[0]
early = file.read_bytes()
paid += node.accept([make() for _ in range(50)])
node.stop()
node.start().pay(make())
time.sleep(2)
if not CONTROL:
    (node.pool / "incoming").write_bytes(early)
    (node.pool / "incoming").rename(file)
time.sleep(12)
need(all(map(node.holds, paid)), "they were lost before")
node.stop()
if HOW == "away":
    file.rename(ROOT / "away")
if HOW == "cut":
    os.truncate(file, file.stat().st_size - 100)
if HOW == "header" and file.with_suffix(".rest").exists():
    with open(file.with_suffix(".rest"), "r+b") as rest:
        os.pwrite(rest.fileno(), bytes([rest.read(1)[0] ^ 1]), 0)
node.start()
time.sleep(7)
if HOW == "away":
    (ROOT / "away").rename(file)
    time.sleep(8)
answers = [node.get(it) for it in paid]
kept = sum(any(it in file.read_bytes() for file in node.pool.iterdir()) for it in paid)
say({it: answers.count(it) for it in set(answers)}, f"and {kept} are in some file; ready: {node.is_ready()}")
sys.exit(1 if answers.count(200) < (99 if HOW == "cut" else 100) else 0)
