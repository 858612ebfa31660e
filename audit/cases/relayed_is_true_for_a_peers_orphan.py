"""L84: A node that was cut off accepts a child while its peer still fetches the backlog. `relayed` is true, though the peer has the child
only in memory, as an orphan. The origin then dies with its disk, and the payment is nowhere.

In the control the payment has no parent.
"""

import shutil
import sys

from harness import CONTROL, Node, Proxy, make, need, say, until

peer = Node("peer", "--no-discovery", listens=True).start()
is_up: bool = True
line = Proxy(lambda: peer.address if is_up else None)
origin = Node("origin", "--no-discovery", "--max-upload", "1MB", line).start()
need(until(origin.is_ready))
is_up = False
line.close()
need(until(lambda: origin.status()["peers"]["outbound"] == 0))
chain: list[bytes] = [make()]
for _ in range(20_000):
    chain.append(make(chain[-50:-49]))
origin.accept(chain)
until(lambda: False, 8)
is_up = True
need(until(lambda: peer.status()["transactions"] > 0))
payment = make([] if CONTROL else chain[-1:])
answer = origin.json("/v1/transactions?until=relayed", payment)
origin.kill()
shutil.rmtree(origin.folder)
need(answer.get("code") == "accepted", answer)
until(lambda: False, 3)
say(f"relayed: {answer['relayed']}; the peer has {peer.status()['transactions']} of the backlog, and stops with {peer.stop()}")
is_kept = peer.holds_on_disk(payment)
say(f"on its disk: {is_kept}; GET after its restart: {peer.start().get(payment)}")
sys.exit(1 if answer["relayed"] and not is_kept else 0)
