"""W279: While one client looks up many IDs, a listener denies a far dialler's payments without having sent that dialler the question.

The dialler is 200 ms away, has been of use before, has --max-upload, and accepts 100 large payments. One client keeps 32 lookups of
1,000 unknown IDs under way, and another GETs those payments. There is no fault. With --control the first keeps 2 under way.
"""

import collections
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from delay import Line
from harness import CONTROL, NODES, Node, id_of, make, need, say, until

seed = Node("seed", "--no-discovery", listens=True).start()
listener = Node("listener", "--no-discovery", seed, listens=True).start()
line = Line(lambda: listener.address)
line.delay_s = 0.2
dialler = Node("dialler", "--no-discovery", line, "--max-upload", "256KiB").start()
need(until(lambda: all(it.is_ready() for it in NODES)), "the nodes are not ready")
first = dialler.pay(make())
need(until(lambda: seed.holds(first) and listener.get(make()) == 404), "the listener denies nothing")
body = json.dumps({"ids": [id_of(make(size=50)) for _ in range(1000)]}).encode()
ends_at = time.time() + 60
states: collections.Counter[str] = collections.Counter()


def look_up() -> None:
    while time.time() < ends_at:
        answer = listener.ask("/v1/lookups", body)[1]
        states.update(absent=answer.count(b'"absent"'), unknown=answer.count(b'"unknown"'))


for _ in range(2 if CONTROL else 32):
    threading.Thread(target=look_up, daemon=True).start()
time.sleep(4)
payments = [it for _ in range(2) for it in dialler.accepted([make(size=60_000) for _ in range(50)])]
need(len(payments) == 100, "the payments were not accepted")


def get(number: int) -> int:
    time.sleep(0.15 * number)
    return listener.get(payments[-1 - number])


answers = collections.Counter(ThreadPoolExecutor(60).map(get, range(60)))
need(min(it["age_ms"] for it in listener.status()["links"]) > 12_000, "the link was made again")
say("the GETs:", dict(answers), "; the other client's lookups:", dict(states))
print(f"404s for payments that a linked, answering peer had accepted: {answers[404]} of 60")
sys.exit(1 if answers[404] else 0)
