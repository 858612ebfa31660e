"""L3: A batch is answered `accepted` for a transaction that the node has found damaged and has thrown away.

The batch holds a repeat whose record has one flipped bit, and a child whose parent never comes, which keeps the
batch open for 8 s. Meanwhile a read finds the damage and the record is dropped. In the control nothing reads it, and
the answer is the `busy` that docs/api.md promises.
"""

import sys
import threading
import time

from harness import Node, id_of, make, need, until

Node.timeout_s = 30


def trial(name, is_read_meanwhile):
    node, payment = Node(name), make(payload=400)
    node.start().accept([payment, make(payload=400)])
    node.stop()
    node.start()
    need(until(lambda: bytes.fromhex(id_of(payment)) in node.segments()[0].read_bytes()), "it was not sealed")
    node.damage(payment)
    if is_read_meanwhile:
        threading.Timer(1, node.get, [payment]).start()
    answer = node.batch([payment, make([make(payload=400)], payload=400)])[0]
    need(answer is not None, "the batch got no answer")
    time.sleep(1)
    print(
        f"{name}: the answer is `{answer}`; then GET gives {node.get(payment)}, and it is on the disk: {node.holds_on_disk(payment)}"
    )
    return answer != "accepted" or node.holds_on_disk(payment)


need(trial("control", False), "the control failed")
sys.exit(0 if trial("found-meanwhile", True) else 1)
