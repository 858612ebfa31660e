"""N145: N140 again: a segment of a running full node is cut to half its length. Its peer holds all, in the same order.

After the node was full, the peer got more payments of the same slices, as when a partition heals. Each pull takes up to 64 KiB of
those beyond what its first slice lacks, so a few pulls use up the room that is kept for the node's own payments.
In the control the later payments are of other slices.
"""

import os
import sys
import time

from harness import CONTROL, NODES, Node, id_of, make, need, now, say, until

peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", "--max-pool-size", "32MiB", peer).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
began: int = now() - 30_000
own: list[bytes] = node.accept([make(created=began + 5 * number) for number in range(3000)])
need(until(lambda: peer.status()["transactions"] == len(own)), "the payments did not spread")
for _ in range(14):
    time.sleep(0.2)
    peer.accept([make(size=50_000) for _ in range(50)])
need(until(lambda: "largest size" in str(node.status()["busy"])), "the pool did not fill")
time.sleep(3)
peer.accept([make(created=(now() if CONTROL else began) + 5 * number) for number in range(3000)])
time.sleep(3)
os.truncate(segment := node.segments()[0], segment.stat().st_size // 2)
need(until(lambda: "dropped bad records" in node.log.read_text()), "the damage was not found")


def lacking() -> int:
    batches = (b"".join(bytes.fromhex(id_of(it)) for it in own[at : at + 1000]) for at in (0, 1000, 2000))
    return sum(len(node.json("/v1/imports/lacking", it).get("lacking", own)) for it in batches)


say(*(it for it in node.log.read_text().splitlines() if "dropped bad records" in it))
is_back: bool = until(lambda: lacking() == 0, 40, 1)
say(f"accepted payments that it still lacks: {lacking()}")
sys.exit(int(not is_back))
