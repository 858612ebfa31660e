"""H18: The legacy node's machine loses power and comes back, so the bridge's link ends with no packet to say so. The
bridge writes only when Tidewire admits something. While all payments begin on the legacy network, it therefore waits
for ever, and logs nothing. With --control the reset gets through. It needs `unshare -Urnm` and `ip`, and takes
`bridge` from the folder of $TIDEWIRE.
"""

import os
import pathlib
import socket
import struct
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, isolate, need, run, spawn, until

isolate()


def crosses(seconds):
    """Waits for the bridge to dial its two links, and gives it a payment on each."""
    held = node.status()["transactions"]
    server.settimeout(seconds)
    try:
        links.extend(server.accept()[0] for _ in range(2))
    except TimeoutError:
        return False
    payment = struct.pack(">QB", int(time.time() * 1000), 0) + os.urandom(20)
    for link in links[-2:]:
        link.sendall(struct.pack(">I", len(payment)) + payment)
    return until(lambda: node.status()["transactions"] > held, 10)


run("ip rule add preference 100 lookup local")
run("ip rule del preference 0")
node, server, links = Node("node").start(), socket.create_server(("127.0.75.1", 7500)), []
command = [pathlib.Path(BINARY).with_name("bridge"), "run", "--api", node.api, "--legacy", "127.0.75.1:7500"]
spawn(*command, stderr=open(ROOT / "bridge.log", "w"))
need(crosses(10), "the first payment did not cross")
time.sleep(2)
run(f"ip rule add preference 10 from 127.0.75.{1 + CONTROL} blackhole")
links[0].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
links[0].close()
time.sleep(5)
run("ip rule del preference 10")
has_crossed = crosses(120)
print("the second payment has crossed" if has_crossed else "after 120 s the bridge has not dialled again")
print((ROOT / "bridge.log").read_text(), end="")
sys.exit(int(not has_crossed))
