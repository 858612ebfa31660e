"""H8: One inbound stranger has a node read and hash whole slices again and again, at a price of 1.5 us for 16 of them.

The digest of a slice of up to 8,192 is made anew after each addition. `Holdings::fingerprint` charges nothing for
that. The stranger fills 256 slices with 4,000 each, and then adds one to each and sends a Split, 12 times a second
(50 kB/s).

With --control it adds the same and sends no Split. It fails if the node takes over a fifth of a core.
"""

import sys
import time

from harness import CONTROL, Node, make, now, say
from peer import PULL, Peer, message, number

Node.timeout_s = 120

victim = Node("node", listens=True).start()
stranger, first, bait = Peer(victim, wants=[PULL]), (now() // 64 + 50_000) // 256 * 256, now() // 64 - 5000
layer = lambda: [make(created=(first + at) * 64, payload=5) for at in range(256)]
while victim.status()["transactions"] < 256 * 4000:
    assert stranger.deliver([tx for _ in range(100) for tx in layer()], bait)
time.sleep(5)
began, cpu, sent = time.time(), victim.cpu_seconds(), stranger.sent
for turn in range(1, 241):
    assert stranger.deliver(layer(), bait)
    stranger.send(b"" if CONTROL else message(16, number(first) + number(4 * 256)))
    time.sleep(max(0, began + turn / 12 - time.time()))
took = time.time() - began
share = (victim.cpu_seconds() - cpu) / took
say(
    f"the node took {share:.0%} of a core, for {(stranger.sent - sent) / took / 1e3:.0f} kB/s; its budget for one stranger is 1.1%"
)
sys.exit(share > 0.2)
