"""H117: A Python payer hangs for good if it submits under a lock that its callbacks take, once 20,000 are unfinished.

Every payment has its result by then, so none is "on its way". The control pays 15,000.
"""

import sys

import packages
from delay import Line
from harness import CONTROL, Node, until

COUNT = 15_000 if CONTROL else 40_000
SOURCE = """
import sys, threading, tidewire
lock, books = threading.Lock(), {}

def settle(submission):
    with lock:
        books[submission.id] = "paid"

with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    for number in range(int(sys.argv[2])):
        with lock:
            submission = submitter.submit(b"payment %d" % number)
            books[submission.id] = "sent"
        submission.add_done_callback(settle)
"""

node = Node("node").start()
line = Line(lambda: node.api)
line.delay_s = 0.1
process, _ = packages.start("python", {"python": SOURCE}, line.address, COUNT)
has_ended = until(lambda: process.poll() is not None, 80)
print(f"it has ended: {has_ended}; the node holds {node.status()['transactions']} of {COUNT}")
sys.exit(0 if has_ended else 1)
