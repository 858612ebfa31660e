"""H125: A Python SIGTERM handler that waits for the last result, or submits a last payment, can hang the program for good.

The signal has come inside `submit`, which holds a lock that the sender, or the next `submit`, needs.
In the control the handler only sets a flag, and the loop does the same between two calls.
"""

import signal
import sys
import time

import packages
from harness import CONTROL, Node, need, say, until

SOURCE = """
import itertools, signal, sys, tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted", patience=2)
def finish(*_):
    last.result() if sys.argv[2] == "waits" else submitter.submit(b"closing balance")
    sys.exit(0)
last = submitter.submit(b"first")
signal.signal(signal.SIGTERM, finish)
print("paying")
for number in itertools.count():
    if sys.argv[3] == "True":
        signal.signal(signal.SIGTERM, lambda *_: globals().update(is_due=True))
        "is_due" in globals() and finish()
    last = submitter.submit(b"wages %d" % number)
"""

node, hung = Node("node").start(), {}
for manner in ("waits", "pays"):
    for tries in range(1, 9 if CONTROL else 61):
        process, lines = packages.start("python", {"python": SOURCE}, node.api, manner, CONTROL)
        need(until(lines))
        time.sleep(0.03)
        process.send_signal(signal.SIGTERM)
        if not until(lambda process=process: process.poll() is not None, 10):
            hung[manner] = tries
            process.kill()
            break
say("hung at these tries:", hung)
sys.exit(1 if hung else 0)
