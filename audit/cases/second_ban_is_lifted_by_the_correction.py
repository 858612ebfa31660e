"""H78: A ban that is made while the node knows its clock to be behind is still lifted by the correction, unless a peer has told the time in the last 3 s.

The clock falls two days behind, and the node says so. The operator bans its only peer, then a subnet, each for 24 h, and puts the clock right. In the control the subnet comes first.
"""

from harness import *

peer = Node("peer", listens=True).start()
node = Node("node", peer).set_clock_error().start()
need(until(node.is_ready))
node.set_clock_error(-2 * 86_400_000)
time.sleep(3)
for target in [peer.status()["key"], "192.0.2.0/24"][:: -1 if CONTROL else 1]:
    need(b"clock" in node.ask("/readyz")[1], "it does not know")
    run(f"{BINARY} peers ban {target} --api {node.api}")
    time.sleep(2)
node.set_clock_error(0)
time.sleep(2)
bans = node.json("/v1/admin/bans")
say("bans in force:", bans)
sys.exit(0 if len(bans) == 2 else 1)
