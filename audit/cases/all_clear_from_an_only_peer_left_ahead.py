"""L67: A node whose clock has been put right gives the all-clear on the promise of a peer that is still far ahead, if that was its only peer.

All three clocks jump ahead by two thirds of the `ttl`, as from one wrong source. After 20 s the node's own is put right. It is stopped 10 s later, while it says itself that the clocks
are too far apart, and its pool is removed if the log allows. Later all clocks are right. In the control the node's own clock never jumps. With --keep the pool is kept whatever the log says.
"""

from harness import *

FLAGS, ERROR_MS = ["--no-discovery", "--ttl", "150s", "--max-clock-error", "2s"], 100_000
other = Node("other", *FLAGS, listens=True).set_clock_error().start()
twin = Node("twin", *FLAGS, other, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, twin).set_clock_error().start()
time.sleep(13)
paid, paid_at = node.accept([make() for _ in range(20)]), time.time()
time.sleep(1)
[it.set_clock_error(ERROR_MS) for it in NODES if it is not node or not CONTROL]
time.sleep(20)
node.set_clock_error(0)
time.sleep(10)
say("readiness:", node.ask("/readyz"))
node.stop()
say(node.log.read_text().splitlines()[-2])
if "may be removed" in node.log.read_text() and "--keep" not in sys.argv:
    shutil.rmtree(node.pool)
else:
    node.start()
time.sleep(max(0, paid_at + 70 - time.time()))
say("on the disks:", [it.holds_on_disk(paid[0]) for it in NODES])
[it.set_clock_error(0) for it in NODES]
node.process.poll() is None or node.start()
time.sleep(30)
lost = [it for it in paid if not any(holder.holds(it) for holder in NODES)]
say(f"{time.time() - paid_at:.0f} s after the OK, with a ttl of 150 s and all clocks right, {len(lost)} of {len(paid)} are at no node")
sys.exit(1 if lost else 0)
