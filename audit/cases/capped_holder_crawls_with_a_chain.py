"""N75: a node with `--max-upload` spends its line on comparing, and on sending again what its peer has.

It holds a chain of 20,000 under one stamp. Its peer has the first 8,100, and the 600 others that it accepted last.
The rest takes its cap 48 s, and must have arrived in 80.
"""

import sys
import time

from harness import Node, make, now, say, until

stamp = now() - 30_000
chain = [make(created=stamp)]
while len(chain) < 20_000:
    chain.append(make(chain[-1:], created=stamp))
latest = [make(size=20, created=stamp) for _ in range(600)]

holder = Node("holder", "--no-discovery", "--max-upload", "100kB").start()
peer = Node("peer", "--no-discovery", listens=True).start()
holder.accept(chain + latest)
peer.accept(chain[:8100] + latest)
holder.stop()
holder.start(peer)
began = time.time()
until(lambda: peer.status()["transactions"] == 20_600, 240, 0.5)
say(f"the peer holds {peer.status()['transactions']} of 20,600 after {time.time() - began:.0f} s")
sys.exit(0 if time.time() - began < 80 else 1)
