"""L5: Two nodes that are stopped together each log that they have handed over, on the word of the other.

Neither would then hand on to a third. If both say so, their pools are removed, and the payment must not be gone.
Control: stopped one after the other, the second warns.
"""

import shutil
import sys
import time

from harness import Node, make, say, until

Node.timeout_s = 15


def trial(name, is_together):
    one, two = Node(f"{name}-one"), Node(f"{name}-two")
    start = lambda: [
        node.start("--listen", node.address, "--seed", other.address) for node, other in [(one, two), (two, one)]
    ]
    start()
    assert until(lambda: one.is_ready() and two.is_ready(), 20)
    id = one.pay(make(payload=b"Ada pays Ben 10"))
    time.sleep(3)
    assert one.is_ready() and two.is_ready()
    for node in [one, two]:
        node.process.terminate()
        is_together or node.process.wait()
    assert [node.process.wait() for node in [one, two]] == [0, 0]
    if not all(node.has_handed_over() for node in [one, two]):
        return False
    for node in [one, two]:
        shutil.rmtree(node.pool)
    start()
    assert until(lambda: one.is_ready() and two.is_ready(), 20)
    is_lost = not one.holds(id) and not two.holds(id)
    one.stop(), two.stop()
    return is_lost


assert not trial("control", False)
losses = sum(trial(number, True) for number in range(10))
say(f"both logs said that they had handed over, and the payment was lost, in {losses} of 10 trials")
sys.exit(1 if losses else 0)
