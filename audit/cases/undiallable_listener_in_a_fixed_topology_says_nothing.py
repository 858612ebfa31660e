"""T213: A listener that nobody can dial never says so, if its peers have --no-discovery.

In the control its peer has discovery.
"""

import sys

from harness import CONTROL, Node, free_address, need, say, until

seed = Node("seed", *([] if CONTROL else ["--no-discovery"]), listens=True).start()
node = Node("node", seed, "--advertise", free_address(), "--no-discovery", listens=True).start()
need(until(node.is_ready))
has_said = until(lambda: "peers cannot dial" in node.log.read_text(), 60, 0.5)
say(f"logged: {has_said}; reachable: {node.status()['reachable']}")
sys.exit(0 if has_said else 1)
