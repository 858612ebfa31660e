"""N144: A full pool of the last release counts as larger after the upgrade, by 16 B for each slice of each segment (the fix of N138).

It is then beyond the size up to which it may mend. So one flipped bit loses a payment that the node has accepted and its peer holds.
Payments are stamped over the last 100 s, so that a small pool has as many slices as one with a few payments a second would.
$TIDEWIRE_0_2_0 is the program of 16d6c9c3. In the control the new program fills the pool itself.
"""

import os
import random
import sys
import time

from harness import BINARY, CONTROL, NODES, Node, make, need, now, say, until

previous = os.environ.get("TIDEWIRE_0_2_0", "")
need(CONTROL or previous, "no earlier release is given")
peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", "--max-pool-size", "16MiB", peer, program=BINARY if CONTROL else previous).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
node.pay(first := make())
need(until(lambda: peer.holds(first)), "the payment did not spread")
for _ in range(70):
    time.sleep(0.1)
    peer.accept([make(created=now() - random.randrange(100_000)) for _ in range(500)])
need(until(lambda: "largest size" in str(node.status()["busy"])), "the pool did not fill")
time.sleep(8)
before = node.status()
node.stop()
node.program = BINARY
node.start()
say({key: (value, node.status().get(key)) for key, value in before.items() if "bytes" in key or key == "transactions"})
node.damage(first)
node.get(first)
need(until(lambda: node.status()["damage_found"] > 0), "the damage was not found")
is_back: bool = until(lambda: node.get(first) == 200 and node.holds_on_disk(first), 40, 0.5)
say(f"it answers {node.get(first)}, and {node.submit(first)} to the same again; its peer answers {peer.get(first)}")
say(*(it for it in node.log.read_text().splitlines(True) if "ERROR" in it))
sys.exit(int(not is_back))
