"""L10: A first node and its client share a clock that is three hours behind. It accepts a payment. The clock is put right, two
nodes join, and the payment is gone everywhere, seconds after its OK. Default settings. With --control the clock is right all along.
With --most the node is not alone: it and its two peers share the error, and all three are put right before two others join.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say

MOST = "--most" in sys.argv
ERROR_MS = 0 if CONTROL else -3 * 3600_000
first = Node("first", listens=True).set_clock_error(ERROR_MS).start()
wrong = [first] + [Node("alike", first, listens=True).set_clock_error(ERROR_MS).start() for _ in range(2 * MOST)]
time.sleep(3)
payment = make(created=now() + ERROR_MS)
code = first.submit(payment)
say("the submission:", code)
if code != "accepted":
    need(not CONTROL, code)
    print("accepted payments lost: 0, since it was refused")
    sys.exit(0)
accepted_at = time.time()
for node in wrong:
    node.set_clock_error(0)
nodes = wrong + [Node("other", *wrong, listens=True).start() for _ in range(2 + 2 * MOST)]
time.sleep(40)
answers = [node.get(payment) for node in nodes]
say(f"{time.time() - accepted_at:.0f} s after the OK: GET {answers}, ready {[node.is_ready() for node in nodes]}, on its disk: {first.holds_on_disk(payment)}")
print(f"nodes without the accepted payment: {sum(it != 200 for it in answers)} of {len(nodes)}")
sys.exit(0 if set(answers) == {200} else 1)
