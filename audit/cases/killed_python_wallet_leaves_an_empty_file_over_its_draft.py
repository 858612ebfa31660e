"""N110: A Python wallet that is killed as it keeps an accepted payment leaves an empty file, which hides that payment's whole draft.

Its node dies too. The next run's child must bring the chain to another node. Each of 20 wallets is killed at a random moment.
The control removes the empty files.
"""

import random
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, need, until

SOURCE = """
import sys, time, tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted", patience=2, outbox=tidewire.Outbox(sys.argv[2]))
if parents := sys.argv[3:]:
    error = submitter.submit(b"the child", parents).exception()
    sys.exit(print(type(error).__name__ if error else "paid"))
while True:
    parents = [submitter.submit(sys.argv[2].encode(), parents).id]
    print(*parents)
"""

first, second, outcomes = Node("first").start(), Node("second").start(), []
for number in range(20):
    folder = ROOT / f"outbox-{number}"
    process, lines = packages.start("python", {"python": SOURCE}, first.api, folder)
    need(until(lambda lines=lines: len(lines()) > 200))
    time.sleep(random.uniform(0, 0.2))
    process.terminate()
    process.wait()
    empty = [it for it in folder.iterdir() if not it.suffix and not it.stat().st_size]
    for path in empty if CONTROL else []:
        path.unlink()
    process, answer = packages.start("python", {"python": SOURCE}, second.api, folder, *lines()[-1])
    process.wait(60)
    outcomes.append((answer()[0][0], len(empty)))
print("outcomes, with the number of empty files:", {it: outcomes.count(it) for it in set(outcomes)})
sys.exit(0 if all(outcome == "paid" for outcome, _ in outcomes) else 1)
