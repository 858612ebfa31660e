"""L10: The README's two nodes share a machine whose clock is three hours behind. When that is put right, both delete a new payment.

Each took the other's new time for a confirmation of its own. All settings are the defaults. With --control the clock is right.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say, until

BEHIND_MS = 0 if CONTROL else 3 * 3_600_000
one = Node("one", listens=True).set_clock_error(-BEHIND_MS).start()
two = Node("two", one).set_clock_error(-BEHIND_MS).start()
need(until(lambda: one.is_ready() and two.is_ready()))
time.sleep(11)
one.pay(paid := make(created=now() - BEHIND_MS))
need(until(lambda: two.holds(paid)))
for node in (one, two):
    node.set_clock_error(0)
time.sleep(15)
two.stop()
two.start()
time.sleep(15)
answers, code = [node.get(paid) for node in (one, two)], one.submit(later := make())
has_spread = until(lambda: two.holds(later), 10)
say(f"30 s and a restart after the step: {answers}; a new payment: {code}, spread: {has_spread}")
sys.exit(0 if answers == [200, 200] and has_spread and until(two.is_ready) else 1)
