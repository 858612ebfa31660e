"""L3: A batch that waits for one member's parent says `accepted` for another that the node has meanwhile dropped as
damaged.

The damage is on the disk before the batch is sent. In the control nobody else reads the record, so the batch's own
check finds the damage and says `busy`. It fails if the node says `accepted` for what it knows that it does not hold.
"""

import sys
import threading
import time

from harness import Node, framed, id_of, make


def trial(is_found_meanwhile):
    node, payment = Node("node").start(), make()
    node.accept([payment, make()])
    node.stop()
    node.start()
    time.sleep(1)
    node.damage(payment)
    early_child, results = make([id_of(make())]), []
    batch = threading.Thread(
        target=lambda: results.extend(node.json("/v1/batches", framed([payment, early_child]))["results"])
    )
    batch.start()
    time.sleep(1)
    if is_found_meanwhile:
        node.ask(f"/v1/transactions/{id_of(payment)}")
    batch.join()
    status = node.get(payment)
    node.kill()
    after_restart = node.start().get(payment)
    print(
        f"found meanwhile: {is_found_meanwhile}; the batch says {[it['code'] for it in results]}; "
        f"GET of the first then gives {status}, and after a restart {after_restart}"
    )
    return results[0]["code"] == "accepted" and after_restart != 200


trial(False)
sys.exit(trial(True))
