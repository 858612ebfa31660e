"""T216: Python's `look_up` of 1,001 IDs fails every time for a customer with `reads-per-second = 200`, however long it rests.

The control asks for 1,000.
"""

import pathlib
import sys
import time

from harness import CONTROL, ROOT, Node, make

sys.path.insert(0, str(pathlib.Path("clients/python/src").resolve()))
import tidewire

TOKEN = "the-shops-own-token"
(ROOT / "customers").write_text(f'[shop]\ntoken = "{TOKEN}"\nreads-per-second = 200\n')
node = tidewire.Node(Node("node", "--customers-file", ROOT / "customers").start().api, TOKEN)
paid = [tidewire.Transaction(make()) for _ in range(1000 if CONTROL else 1001)]
node.submit(paid[:600])
node.submit(paid[600:])
for _ in range(3):
    try:
        sys.exit(int([it.state for it in node.look_up([it.id for it in paid])] != ["held"] * len(paid)))
    except tidewire.NodeError as error:
        print(error)
        time.sleep(2 * error.retry_after)
sys.exit(1)
