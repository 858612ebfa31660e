"""W294: an ID that a peer has named is not left out of a digest or a whole listing, whatever becomes of that peer.

A dialler on a line of 64 kbit/s holds one large payment. It links, and proves that to its listener, which tells a client that the
payment exists. The dialler is killed before the body has crossed. With --control it is not killed.
"""

import contextlib
import socket
import sys
import time

from harness import CONTROL, Node, Proxy, make, need, say, until


class Thin(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(400):
                sink.sendall(data)
                time.sleep(len(data) / 8000)
        self.close([source, sink])


seed = Node("seed", "--no-discovery", listens=True).start()
listener = Node("listener", "--no-discovery", seed, listens=True).start()
dialler = Node("dialler", "--no-discovery").start()
id = dialler.pay(make(size=65_000))
dialler.stop()
need(until(lambda: listener.ask("/v1/digest")[0] == 200))
time.sleep(3)

line = Thin(lambda: listener.address)
dialler.launch(line)
need(until(lambda: listener.status()["peers"]["inbound"] == 1, 20, 0.002))
status, body = listener.ask(f"/v1/transactions/{id}")
say(status, body[:200])
need(status == 503 and b"exists" in body, "the dialler has not named it")
if not CONTROL:
    dialler.kill()
    line.close()

began, omissions = time.time(), 0
while time.time() < began + 45:
    digest, listing = listener.json("/v1/digest"), listener.ask("/v1/admissions?follow=false")
    count = (digest.get("count") == 0) + (listing[0] == 200 and id.encode() not in listing[1])
    if count and not omissions:
        say(f"omitted after {time.time() - began:.0f} s; a GET gives {listener.get(id)}; partial: {listener.status().get('partial')}")
    omissions += count
    time.sleep(1)
if not CONTROL:
    dialler.start(listener)
need(until(lambda: listener.get(id) == 200), "the payment does not come")
print(f"digests and whole listings without the named payment: {omissions}")
sys.exit(1 if omissions else 0)
