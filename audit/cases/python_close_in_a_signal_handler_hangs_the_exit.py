"""H124: A payer's SIGTERM handler closes its submitter. If the signal comes inside `submit`, that payment is never sent, and the program never ends.

In the control the handler only sets a flag, and the loop closes the submitter.
"""

import sys
import time

import packages
from harness import CONTROL, ROOT, Node, need, say, until

SOURCE = """
import itertools, signal, sys, tidewire
submitter, stops = tidewire.Submitter([sys.argv[1]], until="accepted", outbox=tidewire.Outbox(sys.argv[2])), []
signal.signal(signal.SIGTERM, lambda *_: stops.append(sys.argv[3] == "True" or submitter.close()))
for number in itertools.count():
    try:
        last = submitter.submit(b"%s %d" % (sys.argv[2].encode(), number))
    except RuntimeError:  # It is closed.
        break
    if number == 100:
        print("paying")
    if stops:
        break
print("last", last.id)
submitter.close()
"""

node, hung = Node("node").start(), 0
for run in range(8):
    process, lines = packages.start("python", {"python": SOURCE}, node.api, ROOT / f"outbox-{run}", CONTROL)
    need(until(lines))
    time.sleep(0.05)
    process.terminate()
    need(until(lambda lines=lines: len(lines()) == 2))
    if not until(lambda process=process: process.poll() is not None, 5):
        hung += 1
        say(f"run {run} has not ended; the node says {node.get(lines()[1][1])} of its last payment")
say(hung, "of 8 hang")
sys.exit(1 if hung else 0)
