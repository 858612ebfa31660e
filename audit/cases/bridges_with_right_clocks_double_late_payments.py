"""W119: Two bridges whose clocks are all right give different stamps to a payment that is 90 s late, if one's node has only inbound peers.

Both see each payment at the same moment. The guide allows one in a hundred to become two transactions; the case fails above five.
With --control both bridges' nodes dial. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import collections, os, pathlib, socket, struct, subprocess, sys, time

from harness import BINARY, CONTROL, Node, free_address, is_listening, need, now, say, spawn, until

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
listener = Node("listener", listens=True, program=BRIDGE_NODE).start()
diallers = [Node("dialler", listener, program=BRIDGE_NODE).start() for _ in range(2)]
need(until(lambda: all(it.is_ready() for it in [listener, *diallers])))
address = free_address()
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
for node in diallers if CONTROL else [listener, diallers[0]]:
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
time.sleep(3)
link = socket.create_connection(address.split(":"))
for _ in range(200):
    payment = struct.pack(">QB", now() - 90_000, 0) + os.urandom(100)
    link.sendall(struct.pack(">I", len(payment)) + payment)
    time.sleep(0.03)
time.sleep(12)
counts = collections.Counter(subprocess.check_output([BRIDGE_NODE, "watch", "--api", listener.api, "--no-follow", "-f", "hex"]).split())
need(len(counts) == 200, f"{len(counts)} crossed")
doubled = sum(count > 1 for count in counts.values())
say(f"{doubled} of 200 payments became two transactions")
sys.exit(doubled > 10)
