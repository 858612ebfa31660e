"""L56: A stop says that it has handed over, while the node is keeping the only copies of payments there because it doubts its clock.

A node has three outbound peers, one on its own host. All go down, and the node accepts payments. The host's clock jumps 3 h, and the peer
on that host comes back. The node hides the payments, but does not delete them (T58). It is stopped, and its pool is removed if the log says so.
Then the clocks are put right and all come back. In the control the peer's clock stays right. With --more a later payment is made too.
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
twin.set_clock_error(0 if CONTROL else ERROR_MS).start()
time.sleep(20)
if "--more" in sys.argv:
    node.submit(make(created=now() + ERROR_MS))
node.stop()
need(node.holds_on_disk(paid[0]), "they had been deleted already")
say(node.log.read_text().splitlines()[-2])
if node.has_handed_over():
    shutil.rmtree(node.pool)
twin.stop()
[it.set_clock_error(0) for it in (node, twin)]
[it.start() for it in (*right, twin, node)]
time.sleep(15)
lost = [it for it in paid if not any(holder.holds(it) for holder in NODES)]
say(f"with all clocks right and all nodes back, {len(lost)} of {len(paid)} are at no node")
sys.exit(1 if lost else 0)
