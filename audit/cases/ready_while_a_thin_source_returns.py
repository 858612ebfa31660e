"""T647: Three wiped listeners have begun to copy their only source over 60 kB/s, when it dies. After half a minute they are ready.
It then comes back. The case fails if one of them is still ready 2.5 s after its link to the source is up.

With --control the lines are not thin any more when it comes back.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until
from thin_line import Line

source = Node("source", "--no-discovery", listens=True).start()
for _ in range(11):
    source.accept([make(size=400) for _ in range(1000)])
time.sleep(12)
source.stop()

wiped: list[Node] = []
lines: list[Line] = []


def thin_line_to(node: Node) -> Line:
    lines.append(Line(lambda: node.address))
    lines[-1].rate = 10_000
    return lines[-1]


for _ in range(3):
    wiped.append(Node("wiped", "--no-discovery", thin_line_to(source), *wiped, listens=True))
source.flags += [thin_line_to(it) for it in wiped]
for node in [source, *wiped]:
    node.start()
need(until(lambda: all(it.status()["transactions"] > 20 for it in wiped), 30), "they have not begun to copy")
source.kill()
need(until(lambda: all(it.is_ready() for it in wiped), 90), "they have not stopped waiting")


def link_count(node: Node) -> int:
    peers = node.status()["peers"]
    return int(peers["outbound"] + peers["inbound"])


for line in lines:
    line.rate = None if CONTROL else line.rate
before = [link_count(it) for it in wiped]
source.start()
linked_at: dict[int, float] = {}
took: dict[int, float] = {}
ends_at = time.time() + 40
while len(took) < len(wiped) and time.time() < ends_at:
    for at, node in enumerate(wiped):
        if link_count(node) > before[at]:
            linked_at.setdefault(at, time.time())
        if at in linked_at and not node.is_ready():
            took.setdefault(at, time.time() - linked_at[at])
    time.sleep(0.05)
need(len(linked_at) == len(wiped), "the source has not linked")
say("they were ready for", [round(took.get(at, 40), 1) for at in range(len(wiped))], "s after it had linked")
sys.exit(len(took) < len(wiped) or max(took.values()) > 2.5)
