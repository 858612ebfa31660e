"""L74: A node whose clock has been put right takes the promise of a peer that is far ahead, if its payments were stamped by a clock that was ahead too.

All three clocks are 100 s ahead, from one wrong source, when the payments are accepted, and then jump 100 s more. After 20 s the node's own is put right. It is stopped 10 s later, while it says
itself that its clock is refuted, and its pool is removed if the log allows. Later all clocks are right. In the control the pool is kept whatever the log says.
"""

from harness import *

FLAGS, ERROR_MS = ["--no-discovery", "--ttl", "150s", "--max-clock-error", "2s"], 100_000
other = Node("other", *FLAGS, listens=True).set_clock_error(ERROR_MS).start()
twin = Node("twin", *FLAGS, other, listens=True).set_clock_error(ERROR_MS).start()
node = Node("node", *FLAGS, twin).set_clock_error(ERROR_MS).start()
time.sleep(13)
paid, paid_at = node.accept([make(created=now() + ERROR_MS) for _ in range(20)]), time.time()
time.sleep(1)
[it.set_clock_error(2 * ERROR_MS) for it in NODES]
time.sleep(20)
node.set_clock_error(0)
time.sleep(10)
say("readiness:", node.ask("/readyz"))
node.stop()
say(node.log.read_text().splitlines()[-2])
if "may be removed" in node.log.read_text() and not CONTROL:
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
