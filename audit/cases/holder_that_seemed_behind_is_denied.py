"""W155: a node dials three listeners. One was cut off, and holds one payment where the others hold twenty. Its line, of 100 ms each way,
comes back, and it is killed after its first answer. The node refuses 404s for 30 s, so it knows of the difference, and then denies the
payment and gives a whole digest without it. Ten such trios run side by side, each killed at another moment.
With --control the holders are killed 8 s after their links came up.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from delay import Line
from harness import CONTROL, Node, make, need, now, say, until

Line.delay_s = 0.1


def trial(at: int) -> bool:
    is_linked: list[bool] = []
    holder, bob = (Node(name, "--no-discovery", listens=True) for name in (f"holder{at}", f"bob{at}"))
    carol = Node(f"carol{at}", "--no-discovery", bob, listens=True)
    line = Line(lambda: holder.address if is_linked else None)
    node = Node(f"node{at}", "--no-discovery", bob, carol, line)
    holder.start(), bob.start(carol), carol.start(), node.start()
    need(until(node.is_ready, 45), "the node is not ready")
    stamp = now() - 60_000
    holder.pay(payment := make(created=stamp))
    bob.accept([make(created=stamp) for _ in range(20)])
    time.sleep(15)
    is_linked.append(True)
    need(until(lambda: node.status()["peers"]["outbound"] == 3, 60, 0.01), "no link")
    time.sleep(delay := 8 if CONTROL else 0.1 + 0.1 * at)
    holder.kill()
    died_at, answers = time.time(), []
    time.sleep(1)
    while time.time() - died_at < 45:
        answers.append((node.get(payment), round(time.time() - died_at)))
        time.sleep(1)
    changes = [next(group) for _, group in itertools.groupby(answers, lambda it: it[0])]
    digest = node.json("/v1/digest").get("count")
    holder.start()
    need(holder.get(payment) == 200, "the holder has lost it")
    say(f"killed {delay:.1f} s after the link: (GET, from second) {changes}; a whole digest counts {digest} of 21")
    return answers[5][0] == 503 and any(status == 404 for status, _ in answers[5:])


with ThreadPoolExecutor(10) as pool:
    denied = sum(pool.map(trial, range(10)))
print(f"nodes that had seen the difference, and then denied the payment: {denied} of 10")
sys.exit(int(denied > 0))
