"""L98: Payers wait with until=relayed for children whose parents the peer has yet to fetch. The link is reset a few times. `relayed` is
then true, though the peer has admitted none of them. The origin dies with its disk, and the payments are nowhere.

In the control the link is not reset.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Node, Proxy, make, need, say, until

peer = Node("peer", "--no-discovery", listens=True).start()
is_up: bool = True
line = Proxy(lambda: peer.address if is_up else None)
origin = Node("origin", "--no-discovery", "--max-upload", "300kB", line, listens=True).start()
need(until(origin.is_ready))
is_up = False
line.close()
need(until(lambda: origin.status()["peers"]["outbound"] == 0))
chain: list[bytes] = [make()]
for _ in range(70_000):
    chain.append(make(chain[-50:-49]))
origin.accept(chain)
time.sleep(8)
is_up = True
need(until(lambda: peer.status()["transactions"] > 1000))


def pay(delay_s: float) -> list[bytes]:
    time.sleep(delay_s)
    answer = origin.json("/v1/transactions?until=relayed", child := make(chain[-1:]))
    return [child] if answer.get("relayed") else []


relayed: list[bytes] = []
for _ in range(6):
    with ThreadPoolExecutor(4) as payers:
        answers = payers.map(pay, [0, 0.7, 1.4, 2.1])
        for _ in range(2):
            time.sleep(2.8)
            if not CONTROL:
                line.close()
        if relayed := [child for answer in answers for child in answer]:
            break
origin.kill()
shutil.rmtree(origin.folder)
time.sleep(2)
say(f"the peer has {peer.status()['transactions']} of the backlog, and stops with {peer.stop()}")
lost: list[bytes] = [it for it in relayed if not peer.holds_on_disk(it)]
say(f"relayed: {len(relayed)}; of those not on the peer's disk: {len(lost)}")
sys.exit(1 if lost else 0)
