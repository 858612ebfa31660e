"""H122: Ctrl-C ends a payer that adds a callback to each submission. Now and then the program never ends.

In the control it adds no callbacks.
"""

import random
import signal
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, need, say, until

SOURCE = """
import faulthandler, itertools, signal, sys, tidewire
faulthandler.register(signal.SIGUSR1)
signal.signal(signal.SIGINT, signal.default_int_handler)
submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
for number in itertools.count():
    submission = submitter.submit(b"%d" % number)
    if sys.argv[2] == "False":
        submission.add_done_callback(lambda _: None)
    if number == 5:
        print("paying")
"""

node, errors = Node("node").start(), ROOT / "errors"
for run in range(400):
    process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL, stderr=errors.open("w"))
    need(until(lines))
    time.sleep(random.random() * 0.03)
    process.send_signal(signal.SIGINT)
    if not until(lambda process=process: process.poll() is not None, 20):
        process.send_signal(signal.SIGUSR1)
        time.sleep(1)
        say(f"run {run} has not ended:", errors.read_text())
        sys.exit(1)
