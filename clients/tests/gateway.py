"""A user of the installed Python package: `gateway.py relayed|accepted|follow NODES ARGUMENT...`. See one_node_dies.py."""

import sys
import time

import tidewire

role, nodes, arguments = sys.argv[1], sys.argv[2].split(","), [int(it) for it in sys.argv[3:]]
if role in ("relayed", "accepted"):
    count, rate = arguments
    payments: list[tidewire.Submission] = []
    began = time.monotonic()
    with tidewire.Submitter(nodes, until="relayed" if role == "relayed" else "accepted") as submitter:
        for number in range(count):
            # Every second payment extends one of five chains.
            parents = [payments[number - 10].id] if number >= 10 and number % 2 else []
            payments.append(submitter.submit(f"python-{number}".encode().ljust(350), parents))
            if number % 100 == 0:
                time.sleep(max(0, began + number / rate - time.monotonic()))
    print(*(payment.result() for payment in payments), sep="\n")
    (lookup,) = tidewire.Node(nodes[-1]).look_up([payments[1].id])
    assert lookup.state == "held", lookup
else:
    for page in tidewire.Follower(nodes, shard=(arguments[0], arguments[1])):
        print("".join(f"{it.id} {it.payload.decode().strip()}\n" for it in page.transactions), end="", flush=True)
