"""H78: A new listener is two days behind, as only its dialler tells it. A ban that is made then ends when the node is stopped and the clock put right.

With --control the clock is put right before the stop.
"""

from harness import *

node = Node("node", "--no-discovery", listens=True).set_clock_error(-2 * 86_400_000).start()
Node("peer", "--no-discovery", node).start()
need(until(lambda: b"clock" in node.ask("/readyz")[1]), "it did not notice")
run(f"{BINARY} peers ban 192.0.2.0/24 --api {node.api}")
CONTROL and (node.set_clock_error(0), time.sleep(2))
node.stop(), node.set_clock_error(0), node.start(), time.sleep(2)
say("bans in force:", bans := node.json("/v1/admin/bans"))
sys.exit(not bans)
