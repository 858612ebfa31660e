"""N114: Payments of an `atexit` handler that was registered before `import tidewire` are never sent. The status is 0, with no word.

In the control the import comes first.
"""

import subprocess
import sys

import packages
from harness import CONTROL, Node, until

SOURCE = """
import atexit, sys
if sys.argv[2] == "True":
    import tidewire

@atexit.register
def pay_the_rest():
    for number in range(10):
        submitter.submit(b"payment %d" % number)

import tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
"""

node = Node("node").start()
process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL, stderr=subprocess.STDOUT)
status = process.wait(100)
is_sent = until(lambda: node.status()["transactions"] == 10, 3)
print(f"status {status} and {len(lines())} lines of output; the node holds {node.status()['transactions']} of 10")
sys.exit(0 if is_sent or status or lines() else 1)
