"""W106: A node with a right clock dials three listeners. Two of them are started afresh with clocks ten minutes behind. The node serves
a payment long after its expiry, by GET, lookup, page and digest. With --control their clocks are right.
"""

import shutil
import sys
import time

from harness import CONTROL, HOST, Node, id_of, make, need, now, say, until

FLAGS = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"]
peers = [Node("peer", *FLAGS) for _ in range(3)]
for at, peer in enumerate(peers):  # Each in a netgroup of its own.
    peer.address = f"127.{200 + at}.{HOST.split('.', 2)[2]}:{peer.address.split(':')[1]}"
    peer.flags += ["--listen", peer.address]
    peer.set_clock_error(0).start()
node = Node("node", *FLAGS, *peers).start()
need(until(lambda: node.is_ready() and node.status()["peers"]["outbound"] == 3))
answer = node.json("/v1/transactions", payment := make())
need(answer.get("code") == "accepted", answer)
for peer in peers[:2]:
    peer.stop()
    shutil.rmtree(peer.folder)
    peer.set_clock_error(0 if CONTROL else -600_000).start()
need(until(lambda: node.status()["peers"]["outbound"] == 3))
time.sleep((answer["expires_at_ms"] - now()) / 1000 + 30)
shown = {
    "GET": node.get(payment) == 200,
    "page": id_of(payment).encode() in node.ask("/v1/admissions/page?partial=true")[1],
    "digest": node.json("/v1/digest?partial=true").get("count", 0) > 0,
}
say("30 s after its expiry, it is shown by:", shown)
print(f"answers that show an expired payment: {sum(shown.values())} of {len(shown)}")
sys.exit(int(any(shown.values())))
