"""H74: a ban that is made while the node knows its clock to be far behind ends, without a word, when the clock is put right.

The node's clock falls two days behind, and it says so. The operator bans its peer's key for the default 24 h, and puts the clock right. In the control the ban comes after the correction.
"""

from harness import *

peer = Node("peer", listens=True).start()
node = Node("node", peer).set_clock_error().start()
need(until(node.is_ready))
node.set_clock_error(-2 * 86_400_000)
need(until(lambda: b"clock" in node.ask("/readyz")[1]), "it did not notice")
CONTROL and (node.set_clock_error(0), time.sleep(1))
run(f"{BINARY} peers ban {peer.status()['key']} --api {node.api}")
need(until(lambda: node.status()["peers"]["outbound"] == 0), "the link did not end")
node.set_clock_error(0)
is_linked = until(lambda: node.status()["peers"]["outbound"] > 0, 20)
say(f"bans: {node.json('/v1/admin/bans')}; linked again: {is_linked}")
sys.exit(1 if is_linked else 0)
