"""N92: A Python program that ends without closing its `Submitter` exits with 0 and no word, and its payments are never sent.

Sending them or saying so would do. In the control it closes the submitter.
"""

import subprocess
import sys

import packages
from harness import CONTROL, Node, until

SOURCE = """
import sys, tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
for number in range(5000):
    submitter.submit(b"payment %d" % number)
if sys.argv[2] == "True":
    submitter.close()
"""

node = Node("node").start()
process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL, stderr=subprocess.STDOUT)
status = process.wait(100)
is_sent = until(lambda: node.status()["transactions"] == 5000, 3)
print(f"status {status} and {len(lines())} lines of output; the node holds {node.status()['transactions']} of 5000")
sys.exit(0 if is_sent or status or lines() else 1)
