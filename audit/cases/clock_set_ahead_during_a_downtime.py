"""W44: A lone node denied what it accepted if its clock was set ahead while it was down, though the uptime showed that.

With --control the clock is set ahead while it runs, and it goes on serving.
"""

import sys
import time

from harness import CONTROL, Node, make, say

node, payment = Node("node").set_clock_error().start(), make()
node.pay(payment)
if not CONTROL:
    node.stop()
node.set_clock_error(3 * 3_600_000)
if not CONTROL:
    node.start()
time.sleep(2)
status, code = node.get(payment), node.submit(payment)
say(f"the payment gets {status}, and a repeat of it `{code}`")
sys.exit((status, code) != (200, "accepted"))
