"""W20: A folder that an earlier build has sealed carries slice digests of another kind, under the same `format 1`.

Set TIDEWIRE_OLD to a build of b743d6d (which hashed every slice in order). The old build takes COUNT transactions
with one stamp and seals them. The new one is started on that folder, beside a peer with the same transactions. In
the control the new build has filled both.

It fails if the two disagree about equal pools.
"""

import os
import sys
import time

from harness import BINARY, Node, make, need, until

Node.timeout_s = 30

COUNT = 40_000


def received(node):
    lines = node.ask("/metrics")[1].decode().splitlines()
    return sum(int(it.split()[-1]) for it in lines if it.startswith("tidewire_peer_received_bytes"))


def trial(name, filler):
    node, peer, stamp = Node(name, program=filler), Node(name + "-peer"), int(time.time() * 1000) - 60_000
    payments = [make(created=stamp, payload=20) for _ in range(COUNT)]
    node.start()
    peer.start("--listen", peer.address)
    for at in range(0, COUNT, 1000):
        node.accept(payments[at : at + 1000])
        peer.accept(payments[at : at + 1000])
    node.stop()
    node.start()
    time.sleep(3)
    node.stop()

    node.program, began = BINARY, time.time()
    node.start("--seed", peer.address)
    is_ready = until(node.is_ready, 60)
    took, before = time.time() - began, received(node)
    time.sleep(10)
    absent, digest, rate = (
        node.get(make(created=stamp, payload=400)),
        node.ask("/v1/digest")[0],
        (received(node) - before) // 10,
    )
    began = time.time()
    node.stop()
    print(
        f"{name}: ready: {is_ready}, after {took:.1f} s; an unknown ID gets {absent}; /v1/digest gets {digest};",
        f"idle, it receives {rate} B/s; stopping took {time.time() - began:.1f} s",
    )
    is_handed_over = "holds the whole pool" in node.log.read_text()
    print("   ", node.log.read_text().splitlines()[-2])
    return is_ready and took < 20 and absent == 404 and digest == 200 and is_handed_over


need(trial("control", BINARY), "the control failed")
sys.exit(0 if trial("upgraded", os.environ["TIDEWIRE_OLD"]) else 1)
