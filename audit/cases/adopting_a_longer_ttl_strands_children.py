"""L9: After `tidewire adopt` with a longer ttl, a payment is accepted that no other node can ever admit.

Under the old ttl a parent expires and is deleted, while its child lives on. That is the normal state of any pool.
Under the longer ttl the parent counts as unexpired again, so peers wait for it, and nobody has it. `adopt` does not
look at parents. In the control the ttl stays as it is.

It passes if `adopt` refuses, the payment is refused, or it arrives.
"""

import subprocess
import sys
import time

from harness import BINARY, Node, make, need, until

Node.timeout_s = 30


def trial(name, new_ttl):
    node, newcomer = Node(name), Node(name + "-newcomer")
    old, new = (["--ttl", ttl, "--max-clock-error", "2s"] for ttl in ("20s", new_ttl))
    parent = make(payload=400)
    node.start(*old).accept([parent])
    time.sleep(19)
    child = make([parent], payload=400)
    node.accept([child])
    need(
        until(lambda: len(node.segments()) < 3 and not node.holds_on_disk(parent), 10, 0.25),
        "the parent was not deleted",
    )
    node.stop()
    adopted = subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *new], capture_output=True, text=True)
    if adopted.returncode != 0:
        print(f"{name}: adopt refused: {adopted.stderr}")
        return True

    node.start(*new, "--listen", node.address)
    payment = make([child], payload=400)
    answer = node.submit(payment)
    newcomer.start(*new, "--seed", node.address)
    has_arrived = until(lambda: newcomer.holds(payment), 60, 0.25)
    print(
        f"{name}: a new payment is `{answer}`; its unexpired ancestor gives {node.get(parent)};"
        if new != old
        else f"{name}: `{answer}`;",
        f"it reached the other node within 60 s: {has_arrived}; that says {newcomer.get(payment)} of it,",
        f"and {newcomer.ask('/readyz')[0]} to /readyz",
    )
    return answer != "accepted" or has_arrived


need(trial("control", "20s"), "the control failed")
sys.exit(0 if trial("longer", "2h") else 1)
