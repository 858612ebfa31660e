"""H78: A new listener is two days behind, as only its dialler tells it. A ban that is made then ends when the clock is put right.

With --control the node has dialled that peer.
"""

from harness import *

peer, node = Node("peer", "--no-discovery", listens=True), Node("node", "--no-discovery", listens=True).set_clock_error(-2 * 86_400_000)
(peer.start(), node.start(peer)) if CONTROL else (node.start(), peer.start(node))
need(until(lambda: b"clock" in node.ask("/readyz")[1]), "it did not notice")
run(f"{BINARY} peers ban 192.0.2.0/24 --api {node.api}")
node.set_clock_error(0), time.sleep(1)
say("bans in force:", bans := node.json("/v1/admin/bans"))
sys.exit(not bans)
