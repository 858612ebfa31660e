"""L10: A lone node's clock is put right by a reboot, or comes up hours ahead. It denies a payment that is seconds old.

No peer has told it the time, so it must serve that, and go on accepting. A boot in 1970 then revives nothing, since nothing was hidden (W181).
"""

import sys

from harness import Node, isolate, make, now, reboot_machine, say

isolate()
HOURS_MS = 3 * 3_600_000
node = Node("node").set_clock_error(-HOURS_MS).start()
node.pay(paid := make(created=now() - HOURS_MS))
answers = []
for error_ms in (0, HOURS_MS, 5000 - now()):
    node.kill()
    reboot_machine()
    node.set_clock_error(error_ms).start()
    answers += [node.get(paid), node.submit(make(created=now() + error_ms))]
say("the payment, and a new one, after each boot:", answers)
sys.exit(0 if answers[:4] == [200, "accepted"] * 2 and answers[4:] in ([200, "busy"], [503, "busy"]) else 1)
