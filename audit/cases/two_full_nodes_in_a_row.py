"""W35: Two full nodes in a row are all that links a payment's holder with a node that has a whole outbound peer.

That node denies the payment for as long as they are full.
"""

import sys
import time

from harness import Node, make, need, say, until

SMALL = ["--no-discovery", "--max-pool-size", "16MiB"]
near = Node("near", *SMALL, listens=True).start()
far = Node("far", *SMALL, near, listens=True).start()
whole = Node("whole", "--no-discovery", listens=True).start()
asked = Node("asked", "--no-discovery", near, whole, listens=True).start()
holder = Node("holder", "--no-discovery", far).start()
need(until(lambda: all(node.is_ready() for node in (near, far, whole, asked, holder))))
for _ in range(10):
    holder.batch([make(size=50_000) for _ in range(50)])
    time.sleep(0.5)
need(until(lambda: near.submit(make()) == far.submit(make()) == "busy"), "the pools did not fill")
# A node that has sent much to a full peer alone takes its uplink for thin.
holder.kill()
holder.start()
time.sleep(5)

payments = [make() for _ in range(100)]
need(all(until(lambda: holder.submit(it) == "accepted", 60, 0.5) for it in payments), "the holder stays busy")
began = time.time()
has_crossed = until(lambda: all(asked.holds(it) for it in payments), 40, 0.2)
need(near.get(payments[0]) != 200 and far.get(payments[0]) != 200, "a pool had room after all")
say(f"after {time.time() - began:.0f} s the answer is {asked.get(payments[-1])}")
sys.exit(0 if has_crossed else 1)
