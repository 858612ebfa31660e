"""T262: A node loses a chain of 1.15 million payments whose last has a child, and fetches it again. After a restart the order of the returned parents
overflows to the disk. A follower then reads it in pages, each of which searches that file from its start.

In the control the chain has 1 million, and fits in memory.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until

COUNT: int = 1_000_000 if CONTROL else 1_150_000
peer: Node = Node("peer", "--no-discovery", listens=True).start()
node: Node = Node("node", "--no-discovery", peer).start()
need(until(node.is_ready))
last: list[str] = []
for _ in range(COUNT // 1000):
    batch: list[bytes] = []
    for _ in range(1000):
        batch.append(make(last, payload=8))
        last = [id_of(batch[-1])]
    node.accept(batch)
need(until(lambda: peer.status()["transactions"] == COUNT, 120, 0.5))
node.stop()
earlier: set[str] = {it.name[:12] for it in node.segments()}
need(until(node.start().is_ready, 60))
child: str = node.pay(make(last))
node.stop()
for segment in node.segments():
    if segment.name[:12] in earlier:
        segment.unlink()
node.start()
need(until(lambda: "every parent is held again" in node.log.read_text() and node.is_ready(), 180, 0.5))
node.stop()
need(until(node.start().is_ready, 60))
need(until(lambda: node.json("/v1/admissions/page").get("admissions"), 60, 0.5))

seen: set[str] = set()
after, lines, began, cpu_before, next_report = "", 0, time.time(), node.cpu_seconds(), 0.0
while child not in seen and time.time() - began < 60:
    asked_at = time.time()
    page = node.json(f"/v1/admissions/page?limit=1000{after}")
    after, lines = f"&after={page['next']}", lines + len(page["admissions"])
    seen.update(it["id"] for it in page["admissions"])
    if time.time() > next_report or child in seen:
        next_report = time.time() + 15
        say(f"{lines} lines, {len(seen)} distinct; a page of {len(page['admissions'])} took {time.time() - asked_at:.3f} s")
say(f"whole: {child in seen}; the node's processor time: {node.cpu_seconds() - cpu_before:.0f} s")
sys.exit(int(child not in seen))
