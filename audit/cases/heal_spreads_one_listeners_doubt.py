"""H85: one listener is unsure of some stamps, since its debts.txt was damaged. After a cut, all that dial it and each other
refuse every whole digest until those stamps expire. Only its own peers may. In the control the file is left alone.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, make, need, say, until

is_cut: list[bool] = []
nodes = [Node("listener", "--no-discovery", listens=True) for _ in range(7)]
unsure, others = nodes[0], nodes[4:]


def line_to(node: Node) -> Proxy:
    return Proxy(lambda: None if is_cut else node.address)


def refusing() -> int:
    return sum(node.ask("/v1/digest")[0] != 200 for node in others)


lines = [line_to(node) for node in nodes]
for node in nodes:
    apart = [node, *(others if node is unsure else [unsure] if node in others else [])]
    node.flags += [line for line, other in zip(lines, nodes, strict=True) if other not in apart]
    node.start()
need(until(lambda: all(node.is_ready() for node in nodes)), "the nodes did not become ready")
others[0].accept([make() for _ in range(100)])
unsure.stop()
if not CONTROL:
    (unsure.folder / "debts.txt").write_text("garbled\n")
unsure.start()
need(until(lambda: unsure.is_ready() and not refusing()), "others refuse before the cut")
need(CONTROL or unsure.ask("/v1/digest")[0] == 503, "the listener is sure")

is_cut.append(True)
for line in lines:
    line.close()
time.sleep(4)
for node in nodes:
    node.accept([make() for _ in range(100)])
is_cut.clear()
need(until(lambda: all(node.is_ready() for node in nodes), 60), "the cut did not heal")
is_kept = until(lambda: not refusing(), 30, 0.5)
say(f"after the heal, {refusing()} of the {len(others)} nodes that are not its peers refuse a digest")
sys.exit(0 if is_kept else 1)
