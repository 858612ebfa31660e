"""W187: one of a node's three outbound peers comes back with a backlog, behind a low --max-upload. After half a minute /readyz is 200,
though the node knows that it lacks most of that. With --control the peer has no cap.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, make, need, now, say, until

BACKLOG, SHARED = 3000, 5000
is_linked = False
holder = Node("holder", "--no-discovery", listens=True).start()
holder.accept([make(size=4000, created=now() - 20_000 + 6 * at) for at in range(BACKLOG)])
holder.stop()
holder.start(*[] if CONTROL else ["--max-upload", "100kB"])
others = [Node("other", "--no-discovery", listens=True).start() for _ in range(2)]
node = Node("node", "--no-discovery", Proxy(lambda: holder.address if is_linked else None), *others).start()
need(until(node.is_ready, 45), "the node did not become ready")
others[0].accept([make() for _ in range(SHARED)])
time.sleep(12)
is_linked = True


def lacking() -> int:
    return BACKLOG + SHARED - node.status()["transactions"]


need(until(lambda: lacking() < BACKLOG, 60), "nothing came")
began, wrong, asked = time.time(), [], 0
time.sleep(6)
while time.time() - began < 60:
    is_ready, asked = node.is_ready(), asked + 1
    if is_ready and (count := lacking()) > 100:
        wrong.append((round(time.time() - began), count))
    time.sleep(1)
say("ready at (second, payments lacking):", wrong[:1], "to", wrong[-1:])
print(f"/readyz was 200 while over 100 were lacking: {len(wrong)} of {asked}")
sys.exit(int(bool(wrong)))
