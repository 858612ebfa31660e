"""A user of the installed Python package: `gateway.py relayed|accepted|again|three|follow NODES ARGUMENT...`. See one_node_dies.py."""

import os
import sys
import time

import tidewire

role, arguments = sys.argv[1], [int(it) for it in sys.argv[3:]]
nodes = [tidewire.Node(address, os.environ.get("TOKEN")) for address in sys.argv[2].split(",")]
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
    (lookup,) = nodes[-1].look_up([payments[1].id])
    assert lookup.state == "held", lookup
elif role == "again":
    with tidewire.Submitter(nodes) as submitter:
        saved = submitter.wrap(b"an earlier run may have sent this").raw
        submitter.submit_transaction(tidewire.Transaction(saved)).result()
elif role == "three":
    with tidewire.Submitter(nodes, patience=5) as submitter:
        parent = submitter.submit(b"this goes alone")
        time.sleep(0.5)
        second = submitter.submit(b"this goes with the child")
        submitter.submit(b"a child", [parent.id])
    second.result()
else:
    for page in tidewire.Follower(nodes, shard=(arguments[0], arguments[1])):
        print("".join(f"{it.id} {it.payload.decode().strip()}\n" for it in page.transactions), end="", flush=True)
