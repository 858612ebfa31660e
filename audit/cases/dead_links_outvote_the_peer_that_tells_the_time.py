"""L85: A machine wakes from a freeze, and a peer tells it the time. It accepts by its stale clock all the same, since dead links still vote.

The node dials three peers, and is halted with its clocks for longer than a lifetime. Two of its connections are forgotten on the way, as by
a NAT, so that their end never reaches it. The third is made again. What it accepts from a second after that must not vanish when its clock is
put right. With --control all three are reset.
"""

import contextlib
import os
import signal
import socket
import struct
import sys
import time

from harness import CONTROL, NODES, ROOT, Node, Proxy, compile_library, make, need, say, until

FLAGS, PAUSE_S = ["--no-discovery", "--ttl", "30s", "--max-clock-error", "2s"], 40


class Line(Proxy):
    forgotten: tuple[socket.socket, ...] = ()

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if source not in self.forgotten:
                    sink.sendall(data)
        if source not in self.forgotten:
            self.close([source, sink])


clocks = os.open(ROOT / "clocks", os.O_WRONLY | os.O_CREAT)
os.pwrite(clocks, struct.pack("qq", 0, 0), 0)
first = Node("first", *FLAGS, listens=True).start()
others = [Node("other", *FLAGS, first, listens=True).start() for _ in range(2)]
lines = [Line(lambda it=it: it.address) for it in (first, *others)]
node = Node("node", *FLAGS, *lines)
node.environment.update(LD_PRELOAD=compile_library("halted_clocks"), HALTED_FOR=f"{ROOT}/clocks")
node.start()
need(until(lambda: node.status()["peers"]["outbound"] == 3), "it does not link")
time.sleep(3)

node.process.send_signal(signal.SIGSTOP)
began = time.time()
for line in lines[1:]:
    line.choose, line.forgotten = lambda: None, () if CONTROL else tuple(line.sockets)
time.sleep(PAUSE_S)
need(first.status()["peers"]["inbound"] == 2, "its peer has not dropped it")
halted_ms = int((time.time() - began) * 1000)
os.pwrite(clocks, struct.pack("qq", halted_ms, 0), 0)
node.process.send_signal(signal.SIGCONT)
need(until(lambda: first.status()["peers"]["inbound"] == 3), "it does not link again")
linked_at, accepted = time.time(), []
time.sleep(1)
while time.time() < linked_at + 12:
    status = node.status()
    if node.submit(payment := make(created=status["time_ms"])) == "accepted":
        accepted.append(payment)
        say(f"accepted {time.time() - linked_at:.0f} s after the new link; clock_ahead_ms: {status['clock_ahead_ms']}; ready: {node.is_ready()}")
    time.sleep(1)

os.pwrite(clocks, struct.pack("qq", halted_ms, halted_ms), 0)
for line, peer in zip(lines[1:], others):
    line.choose = lambda peer=peer: peer.address
time.sleep(15)
answers = [[it.get(payment) for it in NODES] for payment in accepted]
say("each node's answers:", answers)
lost = sum(200 not in it for it in answers)
print(f"of {len(accepted)} payments accepted after a peer had told the time, at no node within their ttl: {lost}")
sys.exit(1 if lost else 0)
