"""L2: If the segment that is being written is still empty when its file is removed, the node never mends it.

It says that it has found damage, is not ready and denies nothing, until some transaction arrives. That one is then
written to the file that the node knows to be gone, and is `accepted`: a kill at that moment loses it. In the control
the segment holds one transaction. (`find -empty -delete` is enough to bring this about.)
"""

import sys

from harness import Node, make, need, until

Node.timeout_s = 30


def trial(name, is_empty):
    node = Node(name).start()
    if not is_empty:
        node.accept([make(payload=400)])
    node.segments()[-1].unlink()
    need(until(lambda: node.status()["damage_found"] > 0), "the damage was not found")
    is_ready, absent = until(node.is_ready, 20), node.get(make(payload=400))
    payment = make(payload=400)
    answer = node.submit(payment)
    node.kill()
    status = node.start().get(payment)
    print(
        f"{name}: ready again within 20 s: {is_ready}; an unknown ID gets {absent}; a payment is then `{answer}`,",
        f"and after a kill and a restart gives {status}",
    )
    return is_ready and (answer != "accepted" or status == 200)


need(trial("control", False), "the control failed")
sys.exit(0 if trial("empty", True) else 1)
