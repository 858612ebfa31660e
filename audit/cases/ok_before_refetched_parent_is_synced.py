"""L4: `accepted` must mean that the transaction AND ITS ANCESTORS are synced to this node's disk.

One bit of a parent is flipped. Its child is submitted, and waits for the parent to come back from a peer. The OK is
given as soon as the parent is back in memory, and nobody asks for a sync. The node is killed at the OK, and 5 s
after it in a second trial. The script then looks whether the parent lies within the watermark (`pool/synced`), or in
any file at all.
"""

import signal
import struct
import sys
import threading
import time

from harness import Node, make, need, until

Node.timeout_s = 30


def is_synced(node, transaction):
    number, offset = struct.unpack(">QI", (node.pool / "synced").read_bytes()[4:16])
    parts = [
        it.read_bytes()[: offset if int(it.name[:12]) == number else None]
        for it in node.segments()
        if int(it.name[:12]) <= number
    ]
    return any(transaction in part for part in parts)


def trial(name, is_damaged, delay):
    peer, node = Node(name + "-peer"), Node(name)
    grandparent = make(payload=400)
    parent = make([grandparent], payload=400)
    peer.start("--listen", peer.address).accept([grandparent, parent])
    node.start().accept([grandparent, parent])
    node.stop()
    peer.process.send_signal(signal.SIGSTOP)
    if is_damaged:
        node.damage(grandparent)
    node.start("--seed", peer.address)
    need(until(lambda: node.status()["transactions"] == 2 - is_damaged), "the damage was not found")

    threading.Timer(0.5, peer.process.send_signal, [signal.SIGCONT]).start()
    child = make([parent], payload=400)
    need(until(lambda: node.submit(child) == "accepted", 60), "the child was never accepted")
    time.sleep(delay)
    node.kill()
    print(
        f"{name}: accepted; {delay} s later its ancestor is in a file: {node.holds_on_disk(grandparent)},",
        f"is synced: {is_synced(node, grandparent)}; the child is synced: {is_synced(node, child)}",
    )
    return is_synced(node, grandparent)


need(trial("control", False, 0), "the control failed")
sys.exit(0 if all([trial("damaged", True, 0), trial("damaged-later", True, 5)]) else 1)
