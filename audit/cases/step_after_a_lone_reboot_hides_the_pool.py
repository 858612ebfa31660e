"""T1486. A network of one accepts by a synchronised clock, and is rebooted. It comes up with the right time, and its time
service has not spoken yet. The clock is then stepped three hours ahead by mistake. The node then hides a payment of
seconds ago: 503 for it and for digests, and `busy` to a resend. Release 0.3.0 goes on serving it.

In the control there is no reboot before the step.
"""

import sys
import time

from harness import CONTROL, Node, isolate, make, reboot_machine, say, until

isolate()
node = Node("node").set_clock_error(0)
without_a_service = dict(node.environment)
node.with_a_time_service().start()
time.sleep(2)
node.pay(payment := make())
time.sleep(2)
node.stop()
if not CONTROL:
    reboot_machine()
node.environment = without_a_service
node.start()
time.sleep(3)
say("before the step:", node.get(payment))
node.set_clock_error(3 * 3600_000)
is_hidden = until(lambda: node.get(payment) != 200, 15, 0.5)
say("after it:", node.get(payment), node.ask("/v1/digest"), "; a resend:", node.submit(payment))
node.set_clock_error(0)
time.sleep(3)
say("once it is put right:", node.get(payment))
sys.exit(int(is_hidden))
