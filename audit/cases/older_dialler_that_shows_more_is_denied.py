"""W283: During an upgrade, a listener denies the payments of a dialler of the last release, which answers at once that it has more there.

The dialler has been of use before, has --max-upload, and accepts 60 large payments. There is no fault. With --control the dialler
is of the new release too.
"""

import collections
import os
import sys
import time

from harness import BINARY, CONTROL, NODES, Node, make, need, now, say, until

seed = Node("seed", "--no-discovery", listens=True).start()
listener = Node("listener", "--no-discovery", seed, listens=True).start()
program = BINARY if CONTROL else os.environ["TIDEWIRE_0_2_1"]
dialler = Node("dialler", "--no-discovery", listener, "--max-upload", "128KiB", program=program).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "the nodes are not ready")
first = dialler.pay(make())
need(until(lambda: seed.holds(first) and listener.get(make()) == 404), "the listener denies nothing")
time.sleep(3)
payments = dialler.accepted([make(size=30_000) for _ in range(60)])
need(len(payments) == 60, "the payments were not accepted")
answers: collections.Counter[int | str] = collections.Counter()
for payment in payments[-4:]:
    # A miss in a slice in which they agree shows how soon the dialler answers.
    began, _ = time.time(), listener.get(make(created=now() - 60_000))
    answered, status = time.time(), listener.get(payment)
    say(f"the peers answer in {answered - began:.2f} s; the payment gets {status} after {time.time() - answered:.2f} s")
    answers[status] += 1
print(f"404s for payments that a linked, answering peer had accepted: {answers[404]} of 4")
sys.exit(1 if answers[404] else 0)
