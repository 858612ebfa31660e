"""N135: A `seeds-file` with CR line ends that begins with a comment is read as one comment. The node takes itself for a
network of one: it is ready, denies its seed's payments, and accepts payments that reach nobody.

In the control the lines end in CR LF.
"""

import sys

from harness import CONTROL, ROOT, Node, make, say, until

seed = Node("seed", listens=True).start()
seed.pay(theirs := make())
end: str = "\r\n" if CONTROL else "\r"
(ROOT / "seeds.txt").write_bytes(f"# Our relays{end}{seed.address}{end}".encode())
node = Node("node", "--seeds-file", ROOT / "seeds.txt")
node.launch()
until(lambda: node.process.poll() is not None or node.is_ready(), 10)
if node.process.poll() is not None:
    say("the file was refused")
    sys.exit(0)
node.pay(own := make())
has_arrived: bool = until(lambda: seed.holds(own), 5)
say(f"ready: {node.is_ready()}; the seed's payment: {node.get(theirs)}; its own has arrived: {has_arrived}")
sys.exit(int(not has_arrived))
