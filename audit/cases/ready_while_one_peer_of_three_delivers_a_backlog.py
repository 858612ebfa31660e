"""W187: a node that has caught up dials three peers. One of them comes back with a backlog, which takes 25 s to cross. The node
knows that it is behind, and /readyz is 200 all the same.
"""

import sys
import time

from harness import Node, Proxy, make, need, say, until

BACKLOG, SHARED = 600, 3000

is_linked: list[bool] = []
holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listens=True).start()
others = [Node("other", "--no-discovery", listens=True).start() for _ in range(2)]
line = Proxy(lambda: holder.address if is_linked else None)
node = Node("node", "--no-discovery", line, *others).start()
need(until(node.is_ready), "the node did not become ready")
holder.accept([make(size=4000) for _ in range(BACKLOG)])
others[0].accept([make() for _ in range(SHARED)])
time.sleep(12)
node.stop()
node.start()
need(until(node.is_ready), "the node did not become ready again")


def lacking() -> int:
    return int(BACKLOG + SHARED - node.status()["transactions"])


is_linked.append(True)
need(until(lambda: lacking() < BACKLOG, 60), "nothing came")
time.sleep(6)
answers: list[bool] = []
while lacking() > 100 and len(answers) < 200:
    answers.append(node.is_ready())
    time.sleep(0.5)
need(len(answers) >= 10, "the backlog came too fast")
say(f"/readyz was 200 in {sum(answers)} of {len(answers)} askings while the node lacked over 100")
recovers = until(lambda: node.is_ready() and lacking() == 0, 60, 0.2)
say(f"in the end the node {'is ready, and holds all' if recovers else 'does not recover'}")
sys.exit(0 if recovers and not any(answers) else 1)
