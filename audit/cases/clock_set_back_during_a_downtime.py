"""L16: A lone node accepts by a clock that was set back while it was down, though the machine's uptime shows that.

With --control the clock stays right, and it must accept.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say

node = Node("node", "--ttl", "30s", "--max-clock-error", "2s").set_clock_error().start()
need(node.submit(make()) == "accepted")
node.stop()
time.sleep(10)
error_ms = 0 if CONTROL else -9000
code = node.set_clock_error(error_ms).start().submit(make(created=now() + error_ms))
say(f"a payment that is stamped by that clock gets `{code}`")
sys.exit(code != ("accepted" if CONTROL else "busy"))
