"""N1418: docs/migration.md says that each payment that a bridge leaves behind is logged in a line with `not carried to`.

One that the node's rule refuses, or that is beyond the bridge's limits, has no such line, so an operator's search misses
it. Here the node's rule is that of crates/payments. With --control the payment is left behind for its date.
"""

import hashlib
import sys
import time

import bridging
import keyed
from harness import CONTROL, need, now, say, until

node, legacy = keyed.keyed_node("node").start(), bridging.Legacy()
bridging.start_bridge(node.api, legacy.address)
payment = bridging.payment(now() + (5_400_000 if CONTROL else 0))
name = hashlib.sha256(payment).hexdigest()
legacy.pay(payment)
need(until(lambda: name in bridging.LOG.read_text(), 15), "the bridge has not seen the payment")
time.sleep(2)
need(not bridging.carriers(node, payment), "the payment has crossed")
lines = [it for it in bridging.LOG.read_text().splitlines() if name in it]
say(*lines)
sys.exit(0 if any("not carried to" in it for it in lines) else 1)
