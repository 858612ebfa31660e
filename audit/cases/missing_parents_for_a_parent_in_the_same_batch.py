"""W112: A batch that holds a whole chain, children first, gets `missing_parents` for a parent that is in that very batch.

One client keeps sending valid batches of 64 parents and 900 children of them all, children first, stamped 30 s ahead. That uses up the tick's budget for
releasing early children (H44's fix). Another sends batches of a chain of five, the last first. All must be accepted.
In the control the first client puts its parents first.
"""

import collections
import os
import sys
import threading
import time

from harness import CONTROL, Node, framed, make, need, now, say

node = Node("node").start()
ends_at, answers, loads = time.time() + 14, [], collections.Counter()


def load():
    while time.time() < ends_at:
        stamp = now() + 30_000
        parents = [make(size=50, created=stamp) for _ in range(64)]
        head = make(parents, payload=0, created=stamp)
        children = [head + os.urandom(8) for _ in range(900)]
        codes = node.batch(parents + children if CONTROL else children + parents)
        loads.update(codes)
        if "busy" in codes:
            time.sleep(0.1)


def pay():
    chain = [make()]
    for _ in range(4):
        chain.append(make([chain[-1]]))
    began = time.time()
    results = node.json("/v1/batches", framed(chain[::-1])).get("results", [])
    answers.append((time.time() - began, results))


threads = [threading.Thread(target=load) for _ in range(3)]
for it in threads:
    it.start()
time.sleep(1)
for _ in range(20):
    threads.append(threading.Thread(target=pay))
    threads[-1].start()
    time.sleep(0.2)
for it in threads:
    it.join()
codes = collections.Counter(it["code"] for _, results in answers for it in results)
say(f"the load got {dict(loads)}")
say(f"the chains got {dict(codes)}; the slowest took {max(it[0] for it in answers):.2f} s")
wrong = [results for _, results in answers if results and results[-1]["code"] == "accepted" and any(it["code"] == "missing_parents" for it in results)]
if wrong:
    say(f"{len(wrong)} of 20 chains had an accepted root and `missing_parents`, such as", [it["code"] for it in wrong[0]])
need(codes["accepted"], "the node refuses all")
sys.exit(1 if wrong else 0)
