"""H83: H18 again, as any bridge with traffic has it. The legacy node's machine is down for 60 s, with no packet to say so.

TCP probes only a link with nothing unacknowledged. So the bridge does not give this one up after 30 s, and nothing crosses either way
until the next retransmission, up to two minutes after it is back. With --control Tidewire has no payment meanwhile.
It needs `unshare -Urnm` and `ip`. `bridge` and `bridge-node` must be beside $TIDEWIRE. CUT_S=115 shows 100 s.
"""

import os, pathlib, socket, struct, sys, time

from harness import BINARY, CONTROL, ROOT, Node, is_listening, isolate, make, need, now, run, say, spawn, until

isolate()
CUT_S, LEGACY = int(os.environ.get("CUT_S", 60)), "127.0.75.1:22900"
BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
run("ip rule add preference 100 lookup local")
run("ip rule del preference 0")
node = Node("node", program=BRIDGE_NODE).start()
legacy = spawn(BRIDGE, "stand-in", "--listen", LEGACY)
need(until(lambda: is_listening(LEGACY)))
spawn(BRIDGE, "run", "--api", node.api, "--legacy", LEGACY, stderr=open(ROOT / "bridge.log", "w"))


def new_envelope():
    time_ms = now()
    return make(created=time_ms, payload=struct.pack(">QB", time_ms, 0) + os.urandom(100))


def crossing_time(seconds):
    held, payment, began = node.status()["transactions"], new_envelope()[10:], time.time()
    with socket.create_connection(LEGACY.split(":")) as wallet:
        wallet.sendall(struct.pack(">I", len(payment)) + payment)
        until(lambda: node.status()["transactions"] > held, seconds, 0.2)
    return time.time() - began


need(crossing_time(10) < 10, "the first payment did not cross")
time.sleep(1)
run("ip rule add preference 10 from 127.0.75.1 blackhole")
legacy.kill()
for _ in range(CUT_S):
    CONTROL or node.pay(new_envelope())
    time.sleep(1)
spawn(BRIDGE, "stand-in", "--listen", LEGACY)
run("ip rule del preference 10")
need(until(lambda: is_listening(LEGACY)))
took = crossing_time(150)
say(f"after a downtime of {CUT_S} s, a legacy payment that was made at its end crossed after {took:.0f} s")
print((ROOT / "bridge.log").read_text(), end="")
sys.exit(took > 30)
