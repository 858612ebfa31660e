"""H1408: Where there is no `awk`, the Python package kills a program that has SIGPIPE's default, as filters do, at its first payment.

The package goes on writing to the pipe of a process that never started. With --control `awk` can be found.
"""

import sys

import packages
from harness import CONTROL, ROOT, Node, say

SOURCE = """
import signal, sys, time, tidewire
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    for number in range(5):
        print(submitter.submit(b"payment %d" % number).result())
        time.sleep(0.1)
"""

node = Node("node").start()
process, lines = packages.start("python", {"python": SOURCE}, node.api, environment={} if CONTROL else {"PATH": str(ROOT)})
status = process.wait(30)
say(f"the program ended with {status}, having printed {len(lines())} IDs. The node holds {node.status()['transactions']}")
sys.exit(0 if status == 0 and len(lines()) == 5 else 1)
