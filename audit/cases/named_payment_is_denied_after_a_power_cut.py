"""W264: A node forgets that a peer has named a payment before it has synced that payment, and denies it after a loss of power.

A holder names a backlog to a node, and delivers it. Eight seconds later all three nodes lose power, which cuts each segment back to its
last sync. The holder stays down. The node must serve each payment that was named, or answer 503. With --control they are only killed.
"""

import os
import pathlib
import signal
import sys
import time

from harness import CONTROL, Node, compile_library, id_of, make, need, until

library = compile_library("synced_sizes")


def watched(node: Node) -> Node:
    node.environment.update(LD_PRELOAD=library, SYNCED_SIZES=f"{node.folder}.syncs")
    return node


def lose_power(node: Node) -> None:
    synced = {int(inode): int(size) for inode, size in map(str.split, pathlib.Path(f"{node.folder}.syncs").read_text().splitlines())}
    for segment in node.segments():
        os.truncate(segment, min(segment.stat().st_size, synced.get(segment.stat().st_ino, 0)))


holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listens=True).start()
other = watched(Node("other", "--no-discovery", listens=True)).start()
payments = [id_of(it) for it in holder.accept([make(size=60_000) for _ in range(20)])]
time.sleep(7)
node = watched(Node("node", "--no-discovery", holder, other)).start()

recorded: set[str] = set()


def has_all() -> bool:
    recorded.update(line.split()[0] for line in node.recorded("missing"))
    return node.status()["transactions"] == len(payments)


need(until(has_all, 60, 0.1), "the backlog does not come")
named = sorted(recorded.intersection(payments))
need(named, "the holder has named nothing")
need({node.get(it) for it in named} == {200})
time.sleep(8)

for it in (holder, other, node):
    it.process.send_signal(signal.SIGSTOP)
for it in (holder, other, node):
    it.kill()
for it in (other, node):
    if not CONTROL:
        lose_power(it)
    it.start()
until(lambda: node.get(make()) == 404, 45, 0.2)
answers = [node.get(it) for it in named]
holder.start()
need(all(holder.get(it) == 200 for it in named), "the holder has lost them")
print(f"of {len(named)} named payments, {answers.count(200)} get 200, {answers.count(503)} get 503; denied: {answers.count(404)}")
sys.exit(1 if 404 in answers else 0)
