"""L5: Two nodes that are stopped together each log that "every peer ... holds the whole pool", on the word of the
other.

docs/runbook.md: that "proves: nothing is lost, if even one of them is honest". Both are honest. Start both afresh,
or retire both, as the runbook then allows, and the payment is gone. A StatefulSet that is scaled down, or a
playbook, stops nodes together. Control: stopped one after the other, the second warns.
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
    if not all("every peer that was asked" in node.log.read_text().splitlines()[-2] for node in [one, two]):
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
say(f"both logs said that nothing could be lost, and the payment was lost, in {losses} of 10 trials")
sys.exit(1 if losses else 0)
