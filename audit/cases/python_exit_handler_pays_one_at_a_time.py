"""T264: An exit handler that was registered before `import tidewire` waits inside each `submit`, so a saved chain with a child first fails.

While the node is down, each payment also costs a whole patience. In the control the handler is registered after the import.
"""

import sys
import time

import packages
from harness import CONTROL, Node, make, say

SOURCE = """
import atexit, sys
def flush():
    for it in [submitter.submit_transaction(tidewire.Transaction(bytes.fromhex(it))) for it in sys.argv[3:]]:
        print(type(it.exception()).__name__ if it.exception() else "paid")
if sys.argv[2] == "True":
    import tidewire
atexit.register(flush)
import tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted", patience=2)
"""


def flush(transactions: list[bytes]) -> tuple[list[str], float]:
    began = time.time()
    process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL, *(it.hex() for it in transactions))
    process.wait()
    return [it[0] for it in lines()], time.time() - began


node, parent = Node("node").start(), make()
outcomes = flush([make([parent]), parent])[0]
node.kill()
_, seconds = flush([make() for _ in range(10)])
say(f"child and parent: {outcomes}; with the node down, the exit takes {seconds:.1f} s for 10 payments")
sys.exit(0 if outcomes == ["paid", "paid"] and seconds < 15 else 1)
