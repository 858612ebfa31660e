"""H125: A signal comes while `submit` writes a draft, and its handler calls `concurrent.futures.wait`. That never returns.

In the control the handler calls `exception`.
"""

import sys

import packages
from harness import CONTROL, Node, until

SOURCE = """
import concurrent.futures, signal, sys, tidewire
class Outbox(tidewire.Outbox):
    def draft(self, transaction):
        if transaction.payload == b"second":
            signal.raise_signal(signal.SIGTERM)
submitter = tidewire.Submitter([sys.argv[1]], patience=2, outbox=Outbox())
signal.signal(signal.SIGTERM, lambda *_: first.exception() if sys.argv[2] == "True" else concurrent.futures.wait([first]))
first = submitter.submit(b"first")
submitter.submit(b"second")
"""

process, _ = packages.start("python", {"python": SOURCE}, Node("node").start().api, CONTROL)
sys.exit(0 if until(lambda: process.poll() == 0, 12) else 1)
