"""W265: A network of one whose clock is synchronised is down for longer than a `ttl`, and rebooted.

What has expired is in no answer. If the machine comes up with its clock hours ahead, a living payment is neither denied nor lost.
"""

import sys
import time

from harness import Node, isolate, make, reboot_machine, say, until

isolate()
node = Node("node", "--ttl", "10s", "--max-clock-error", "1s").with_a_time_service().start()
other = Node("other").with_a_time_service().start()
node.pay(expired := make())
other.pay(living := make())
node.kill()
other.kill()
time.sleep(14)
reboot_machine()
node.start()
answers = [node.get(expired), node.json("/v1/digest").get("count"), node.submit(make())]
other.set_clock_error(3 * 3_600_000).with_a_time_service().start()
ahead = [other.get(living), other.ask("/v1/digest")[0]]
other.set_clock_error(0)
is_back = until(lambda: other.get(living) == 200, 5)
say(f"the expired one, the digest and a new one: {answers}; the living one: {ahead}, and served once the clock is right: {is_back}")
sys.exit(0 if answers == [404, 0, "accepted"] and ahead == [503, 503] and is_back else 1)
