"""H115: A Python `Submitter` that is idle when it is closed keeps both of its threads, and its outbox, for ever.

The program is the README's `with` block, once for each of 500 requests. In the control the block ends before the result has come.
"""

import sys

import packages
from harness import CONTROL, Node, need

SOURCE = """
import sys, threading, time, tidewire
for number in range(500):
    with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
        submission = submitter.submit(b"payment %d" % number)
        if sys.argv[2] == "False":
            submission.result()
            time.sleep(0.002)  # books it
time.sleep(2)
print(threading.active_count())
"""

node = Node("node").start()
process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL)
need(process.wait(100) == 0, "the program failed")
print(f"{lines()[0][0]} threads run after 500 submitters have been closed")
sys.exit(0 if int(lines()[0][0]) < 50 else 1)
