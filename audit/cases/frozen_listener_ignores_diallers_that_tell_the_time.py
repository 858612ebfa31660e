"""L85: A listener's machine is frozen with its clocks for over a lifetime, and its outbound links die silently. On waking, three peers
dial it and tell it the time. It accepts all the same, and no payee gets those payments.

In the control the clocks go on through the same pause.
"""

import os
import signal
import socket
import struct
import sys
import time

from harness import CONTROL, ROOT, Node, Proxy, compile_library, make, need, now, say, until

FLAGS: list[str] = ["--ttl", "40s", "--max-clock-error", "2s", "--no-discovery"]
dead: set[socket.socket] = set()


class Line(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(1 << 16):
                if sink not in dead:
                    sink.sendall(data)
        except OSError:
            pass
        if sink not in dead:
            self.close([source, sink])


clocks = os.open(ROOT / "clocks", os.O_WRONLY | os.O_CREAT)
os.pwrite(clocks, struct.pack("qq", 0, 0), 0)
peers = [Node("peer", *FLAGS, listens=True) for _ in range(3)]
for peer in peers:
    peer.start(*[it for it in peers if it is not peer])
lines = [Line(lambda peer=peer: peer.address) for peer in peers]
node = Node("frozen", *FLAGS, *lines, listens=True)
node.environment.update(LD_PRELOAD=compile_library("halted_clocks"), HALTED_FOR=f"{ROOT}/clocks")
need(until(node.start().is_ready))
time.sleep(3)
dead.update(it for line in lines for it in line.sockets)
node.process.send_signal(signal.SIGSTOP)
began = time.time()
time.sleep(50)
halted_ms = 0 if CONTROL else int((time.time() - began) * 1000)
os.pwrite(clocks, struct.pack("qq", halted_ms, 0), 0)
node.process.send_signal(signal.SIGCONT)
for _ in range(3):
    Node("dialler", *FLAGS, node, *peers).start()
need(until(lambda: node.status()["peers"]["inbound"] == 3, 3))
time.sleep(1)
accepted: list[bytes] = []
for _ in range(10):
    accepted += node.accepted([make(created=now() - halted_ms)])
    time.sleep(0.5)
os.pwrite(clocks, struct.pack("qq", halted_ms, halted_ms), 0)
time.sleep(20)
answers = {tuple(it.get(payment) for it in [node, *peers]) for payment in accepted}
say(f"{len(accepted)} of 10 were accepted; 20 s later, GET at the node and its peers: {answers}")
sys.exit(1 if answers - {(200,) * 4} else 0)
