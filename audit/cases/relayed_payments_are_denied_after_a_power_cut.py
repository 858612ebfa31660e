"""W1211: A node never syncs what its peers send it, below 16 MiB, and keeps no other trace of that.

Three nodes are linked, with the usual settings. One accepts payments, and the other two admit and serve them. Ten seconds later all three lose
power, which cuts each segment back to its last sync. The first takes longer to come back. The others must serve each payment or answer 503:
a peer had shown them all in full, far more than one sync before the crash. With --control they are only killed.
"""

import os
import pathlib
import signal
import sys
import time

from harness import CONTROL, Node, compile_library, make, need, say, until

library = compile_library("synced_sizes")


def watched(node: Node) -> Node:
    node.environment.update(LD_PRELOAD=library, SYNCED_SIZES=f"{node.folder}.syncs")
    return node


def lose_power(node: Node) -> None:
    synced = {int(inode): int(size) for inode, size in map(str.split, pathlib.Path(f"{node.folder}.syncs").read_text().splitlines())}
    for segment in node.segments():
        os.truncate(segment, min(segment.stat().st_size, synced.get(segment.stat().st_ino, 0)))


nodes = holder, one, other = [watched(Node(name, "--max-clock-error", "10s", listens=True)) for name in ("holder", "one", "other")]
for it in nodes:
    it.flags += [seed for seed in nodes if seed is not it]
    it.start()
need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in nodes)))
time.sleep(6)

payments = []
for _ in range(20):
    holder.pay(payment := make())
    payments.append(payment)
    time.sleep(0.1)
need(until(lambda: all(it.holds(payment) for it in nodes for payment in payments)), "the payments have not spread")
time.sleep(10)

for it in nodes:
    it.process.send_signal(signal.SIGSTOP)
for it in nodes:
    it.kill()
    if not CONTROL:
        lose_power(it)
began = time.time()
one.start(), other.start()

until(lambda: one.get(payments[0]) in (200, 404), 60, 0.1)
say(f"{time.time() - began:.1f} s after the start")
answers = [it.get(payment) for it in (one, other) for payment in payments]
digest, repeat = one.json("/v1/digest?gaps=true"), one.submit(payments[-1])
say({it: answers.count(it) for it in set(answers)}, "; partial:", one.status()["partial"], "; the digest:", digest, "; a repeat:", repeat)

holder.start()
need(all(holder.get(it) == 200 for it in payments), "the holder has lost them")
sys.exit(int(404 in answers or repeat == "clock"))
