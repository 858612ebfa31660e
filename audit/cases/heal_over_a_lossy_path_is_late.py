"""T317: a heal takes 30 s at most, if the line can carry the backlog in that time.

A path of 200 ms loses $LOSS (0.01) of its packets, and has no limit on its rate. One plain TCP connection with BBR first shows that it
carries 80 MB in well under 30 s. Then a dialler is cut off, and accepts that much, which is 29 s of the peak. In the control nothing is lost.

The nodes have loss-based congestion control, as on a host that does not allow BBR. With --bbr they use BBR.
"""

import os
import pathlib
import socket
import sys
import threading
import time

from harness import CONTROL, isolate, make, need, now, say, until
from lossy import Network

isolate()
COUNT, FLAGS = 200_000, ["--no-discovery", *([] if "--bbr" in sys.argv else ["--no-bbr"])]
pathlib.Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("bbr" if "--bbr" in sys.argv else "reno")
network = Network(100, 0 if CONTROL else float(os.environ.get("LOSS", "0.01")))
listener = network.node("listener", *FLAGS, listens=True).start()
dialler = network.node("dialler", *FLAGS, listener).start()
need(until(lambda: listener.is_ready() and dialler.is_ready()))
network.cut(listener, dialler)

server, plain = socket.create_server(("127.31.0.3", 21400)), socket.socket()
plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
plain.bind(("127.31.0.4", 0))
plain.connect(("127.31.1.3", 21400))
began = time.time()
threading.Thread(target=plain.sendall, args=(bytes(400 * COUNT),), daemon=True).start()
server.accept()[0].makefile("rb").read(400 * COUNT)
say(f"one plain connection took {time.time() - began:.0f} s")
need(time.time() - began < 22, "the line cannot carry it")

start = now() - 29_000
dialler.accept([make(created=start + at * 29_000 // COUNT) for at in range(COUNT)])
need(until(lambda: not listener.status()["links"] and not dialler.status()["links"]))
time.sleep(8)
network.cut(listener, dialler, False)
began, counts = time.time(), [0]
while counts[-1] < COUNT and time.time() - began < 40:
    time.sleep(1)
    counts.append(listener.status()["transactions"])
say(f"the heal took {time.time() - began:.0f} s, and brought {counts[-1]}; every 4 s: {counts[::4]}")
sys.exit(time.time() - began > 30)
