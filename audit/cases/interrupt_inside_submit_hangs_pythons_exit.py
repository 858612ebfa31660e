"""H116: One Ctrl-C to a Python program that is submitting can leave the submitter's lock held. Nothing more is sent, and it never ends.

Each of 150 programs gets one SIGINT at a random moment. The control's handler sets a flag, and raises nothing.
"""

import random
import signal
import subprocess
import sys
import time

import packages
from harness import CONTROL, Node, need, until

SOURCE = """
import itertools, signal, sys, tidewire
submitter, stops = tidewire.Submitter([sys.argv[1]], until="accepted"), []
signal.signal(signal.SIGINT, (lambda *it: stops.append(it)) if sys.argv[2] == "True" else signal.default_int_handler)
submitter.submit(b"first")
print("paying")
for number in itertools.takewhile(lambda _: not stops, itertools.count()):
    submitter.submit(b"payment %d" % number)
"""

node, hung = Node("node").start(), []
for _ in range(150):
    process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL, stderr=subprocess.STDOUT)
    need(until(lines, step=0.002))
    time.sleep(random.uniform(0, 0.02))
    process.send_signal(signal.SIGINT)
    if not until(lambda process=process: process.poll() is not None, 2):
        hung.append((process, lines))
until(lambda: all(process.poll() is not None for process, _ in hung), 80)
hung = [(process, lines) for process, lines in hung if process.poll() is None]
print(
    f"{len(hung)} of 150 still run 80 s later",
    *(" ".join(it) for _, lines in hung[:1] for it in lines()[-7:]),
    sep="\n",
)
sys.exit(1 if hung else 0)
