"""T191: Once a customers' file names anyone, the API's own token gets 429 at half of the places for waiters, with nobody else there.

10,000 clients wait for an ID with the API's token. The control has no customers' file.
"""

import contextlib
import resource
import sys
import time

from customers import customers_file, head, token
from harness import CONTROL, ROOT, Node, id_of, make, need

WAITERS = 10_000

need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 16_000, "too few open files are allowed")
(ROOT / "token").write_text(token("api"))
node = Node(
    "node", "--api-token-file", ROOT / "token", *([] if CONTROL else ["--customers-file", customers_file(idle="")])
).start()
waits = []
for at in range(WAITERS):
    waits.append(node.connect())
    waits[-1].sendall(head("api", f"/v1/transactions/{id_of(make())}?wait=2m"))
    waits[-1].setblocking(False)
    if at % 500 == 0:
        time.sleep(0.1)
time.sleep(3)
refusals = []
for wait in waits:
    with contextlib.suppress(BlockingIOError):
        refusals.append(wait.recv(4096))
print(*refusals[:1])
print(f"{len(refusals)} of {WAITERS} waiters were refused")
sys.exit(bool(refusals))
