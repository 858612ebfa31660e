"""W337: A node and one of its two seeds are an hour ahead. The other seed refutes that, and yet the node accepts.

It must answer `busy`, both while it is linked and once both seeds have been killed. With --control both seeds are right.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

ERROR_MS = 3_600_000
right = Node("right", "--no-discovery", listens=True).start()
other = Node("other", "--no-discovery", listens=True).set_clock_error(0 if CONTROL else ERROR_MS).start()
node = Node("node", "--no-discovery", right, other).set_clock_error(ERROR_MS).start()


def answer_with(links: int) -> str:
    need(until(lambda: len(node.status()["links"]) == links, 60), f"it does not have {links} links")
    time.sleep(12)
    status = node.status()
    code = node.submit(make(created=status["time_ms"]))
    say(f"with {links} links: {code}; ahead by {status['clock_ahead_ms']} ms; not ready: {status['not_ready']}")
    return code


linked = answer_with(2)
for seed in (right, other):
    seed.kill()
sys.exit(0 if {linked, answer_with(0)} == {"busy"} else 1)
