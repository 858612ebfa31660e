"""L10: A first node and its client share a clock that is three hours behind, as in `lone_node_hours_behind_loses_an_ok`. Once that is put
right, no node may take the payment. So it must be a dead letter, for its payer to send anew.

With --most two peers share the error, and have given receipts for it.
"""

import subprocess
import sys
import time

from harness import BINARY, Node, id_of, make, now, say, until

MOST, ERROR_MS = "--most" in sys.argv, -3 * 3600_000
first = Node("first", listens=True).set_clock_error(ERROR_MS).start()
wrong = [first] + [Node("alike", first, listens=True).set_clock_error(ERROR_MS).start() for _ in range(2 * MOST)]
time.sleep(3)
first.pay(payment := make(created=now() + ERROR_MS))
time.sleep(1)
for node in wrong:
    node.set_clock_error(0)
for _ in range(2 + 2 * MOST):
    Node("other", *wrong, listens=True).start()
words = [BINARY, "dead-letters", "--data-dir", first.folder]
is_listed = until(lambda: id_of(payment) in subprocess.run(words, capture_output=True, text=True, check=False).stdout, 60, 1)
say("a dead letter:", is_listed, "; GET:", first.get(payment))
sys.exit(int(not is_listed or first.get(payment) == 404))
