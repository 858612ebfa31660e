"""L52: a running node goes on confirming into a file that has lost its name to a copy.

The copy is from earlier, and is longer, since bytes have been added to it. All OKs, from before and after, must outlast a kill. The copy must stay as it is.
"""

import sys

from harness import Node, make, say

node = Node("node").start()
payments = node.accept([make() for _ in range(20)])
segment = node.segments()[-1]
content = segment.read_bytes() + bytes(100_000)
payments += node.accept([make() for _ in range(20)])
(node.folder / "copy").write_bytes(content)
(node.folder / "copy").rename(segment)
payments += node.accept([make() for _ in range(20)])
node.kill()
lost = sum(not it for it in map(node.start().holds, payments))
is_unchanged = segment.exists() and segment.read_bytes() == content
say(f"{lost} of {len(payments)} OKs are lost; the copy is unchanged: {is_unchanged}")
sys.exit(0 if is_unchanged and not lost else 1)
