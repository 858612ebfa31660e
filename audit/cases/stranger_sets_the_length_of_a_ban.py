"""H78: H74's fix lets a stranger choose how long an operator's ban lasts.

One stranger dials a listener and tells a time far ahead. The operator bans some other address for 5 s.
In the control the stranger tells the right time.
"""

import peer
from harness import *

node = Node("node", listens=True).start()
peer.now = lambda: now() + (0 if CONTROL else 10**15)
liar = peer.Peer(node)
time.sleep(4)
say("readiness:", node.ask("/readyz"))
run(f"{BINARY} peers ban 192.0.2.0/24 --for 5s --api {node.api}")
liar.socket.shutdown(socket.SHUT_RDWR)
time.sleep(8)
bans = node.json("/v1/admin/bans")
say(f"8 s after a ban for 5 s: {bans}")
sys.exit(1 if bans else 0)
