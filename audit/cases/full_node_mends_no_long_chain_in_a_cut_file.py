"""N140: N137 again: a segment of a running full node is cut to half its length, and it held a chain under one stamp. A linked peer
holds them all. The room is kept, so the node stays full and the ordinary repair is off, but next to nothing comes by name.

The node lacks just one other payment of 20 kB, which may take the room of 50.
With --wallets there are 50 chains with ordinary stamps, which take over 30 s. In the control the payments have no parents.
"""

import os
import sys
import time

from harness import CONTROL, NODES, Node, id_of, make, need, now, say, until

peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", "--max-pool-size", "32MiB", peer).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
stamp: int = now()
own: list[bytes] = []
for _ in range(3000):
    if "--wallets" in sys.argv:
        time.sleep(0.0001)
        own.append(make([] if CONTROL else own[-50:-49]))
    else:
        own.append(make([] if CONTROL else own[-1:], created=stamp))
node.accept(own)
need(until(lambda: peer.status()["transactions"] == len(own)), "the payments did not spread")
for _ in range(12):
    time.sleep(0.2)
    peer.accept([make(size=50_000) for _ in range(50)])
while until(lambda: node.status()["transactions"] == peer.status()["transactions"], 4):
    peer.pay(make(size=20_000))
need(until(lambda: "largest size" in str(node.status()["busy"])), "the pool did not fill")
time.sleep(3)
os.truncate(segment := node.segments()[0], segment.stat().st_size // 2)
need(until(lambda: "dropped bad records" in node.log.read_text()), "the damage was not found")


def lacking() -> int:
    batches = (b"".join(bytes.fromhex(id_of(it)) for it in own[at : at + 1000]) for at in (0, 1000, 2000))
    return sum(len(node.json("/v1/imports/lacking", it).get("lacking", own)) for it in batches)


say(*(it for it in node.log.read_text().splitlines() if "dropped bad records" in it))
is_back: bool = until(lambda: lacking() <= 50, 30 if "--wallets" in sys.argv else 60, 1)
say(f"accepted payments that it still lacks: {lacking()}")
sys.exit(int(not is_back))
