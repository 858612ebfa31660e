"""W289: KP9, BR1: another node's backup is copied into a running node's pool. After a clean restart it denies what it had accepted itself.

With --control nothing is copied.
"""

import sys
import time

from harness import CONTROL, Node, make, need, run

node = Node("node").start()
payments = node.accept([make() for _ in range(20)])
other = Node("other")
# The numbers are random. This takes the half of all cases in which the other pool's are the higher.
while not other.pool.exists() or other.segments()[-1].name < node.segments()[-1].name:
    other.start().pay(make())
    other.stop()
if not CONTROL:
    run(f"cp --archive {other.pool}/. {node.pool}")
time.sleep(12)
need({node.get(it) for it in payments} == {200} and set(node.batch(payments)) == {"accepted"})
need(node.stop() == 0)
node.start()
time.sleep(7)
denied = [node.get(it) for it in payments].count(404)
print(f"accepted payments that get 404 after the restart: {denied} of 20")
sys.exit(1 if denied else 0)
