"""H36: One bit of `bans.txt` is flipped, and the line still parses. The node starts without the ban, and says nothing.

Control: the file is not damaged.
"""

import sys

from harness import CONTROL, Node, need, say

node = Node("node").start()
need(node.ask("/v1/admin/bans?target=192.0.2.0/24&duration=1h", method="PUT")[0] == 204, "the ban was refused")
node.stop()
bans = node.folder / "bans.txt"
if not CONTROL:
    bans.write_text(bans.read_text().replace("192.0.2.", "192.0.3."))
answer = node.start().ask("/v1/admin/bans")[1].decode()
say("the bans are now", answer.strip())
sys.exit(0 if "192.0.2.0/24" in answer else 1)
