"""L58: the operator puts the node's clock right and stops it. The stop says that it has handed over, though no peer has the payments.

A node has three outbound peers, one on its own host. All go down, and the node accepts payments. The clocks of the node and of that peer jump 3 h, and the peer
comes back. The node hides the payments, and keeps them. Its clock is put right, and $WAIT seconds later it is stopped. Its pool is removed if the log says so.
Then all come back with right clocks. In the control the peer's clock is put right at the same time.
"""

from harness import *

FLAGS, ERROR_MS = ["--no-discovery"], 10_800_000
right = [Node("right", *FLAGS, listens=True).start() for _ in range(2)]
twin = Node("twin", *FLAGS, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, *right, twin).set_clock_error().start()
time.sleep(13)
[it.kill() for it in (*right, twin)]
paid = node.accept([make() for _ in range(20)])
time.sleep(1)
node.set_clock_error(ERROR_MS)
twin.set_clock_error(ERROR_MS).start()
time.sleep(20)
[it.set_clock_error(0) for it in ([node, twin] if CONTROL else [node])]
time.sleep(float(os.environ.get("WAIT", 2)))
say(f"the node answers {node.get(paid[0])} and its peer {twin.get(paid[0])}; readiness: {node.ask('/readyz')}")
node.stop()
need(node.holds_on_disk(paid[0]), "they had been deleted already")
say(node.log.read_text().splitlines()[-2], "| on the peer's disk:", twin.holds_on_disk(paid[0]))
if node.has_handed_over():
    shutil.rmtree(node.pool)
twin.stop()
[it.set_clock_error(0) for it in (node, twin)]
[it.start() for it in (*right, twin, node)]
time.sleep(15)
lost = [it for it in paid if not any(holder.holds(it) for holder in NODES)]
say(f"with all clocks right and all nodes back, {len(lost)} of {len(paid)} are at no node")
sys.exit(1 if lost else 0)
