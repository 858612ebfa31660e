"""L60: The jump is shorter than a `ttl`, so nothing is hidden yet. The stop counts the promise of a peer that will delete early.

As in L56, a node accepts payments while its three peers are down. Its clock jumps ahead, with that of the one peer that comes back, but by only two thirds
of the `ttl`. It still has the word of the others, for which it would keep the payments. It is retired while it is ready, and its pool is removed if the log
allows. Later all clocks are put right, and the others come back. In the control it is only restarted, whatever the log says.
"""

from harness import *

FLAGS, ERROR_MS = ["--no-discovery", "--ttl", "150s", "--max-clock-error", "2s"], 100_000
right = [Node("right", *FLAGS, listens=True).start() for _ in range(2)]
twin = Node("twin", *FLAGS, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, *right, twin).set_clock_error().start()
time.sleep(13)
[it.kill() for it in (*right, twin)]
paid, paid_at = node.accept([make() for _ in range(20)]), time.time()
time.sleep(1)
node.set_clock_error(ERROR_MS)
twin.set_clock_error(ERROR_MS).start()
time.sleep(20)
need(node.is_ready(), "it is not ready")
node.stop()
say(node.log.read_text().splitlines()[-2])
is_retired = "may be removed" in node.log.read_text() and not CONTROL
if is_retired:
    shutil.rmtree(node.pool)
if not is_retired:
    node.start()
time.sleep(paid_at + 70 - time.time())
say("on the peer's disk:", twin.holds_on_disk(paid[0]))
[it.set_clock_error(0) for it in (node, twin)]
[it.start() for it in right+([node] if is_retired else [])]
time.sleep(30)
lost = [it for it in paid if not any(holder.holds(it) for holder in NODES)]
say(f"{time.time() - paid_at:.0f} s after the OK, with a ttl of 150 s, all clocks right and all nodes back, {len(lost)} of {len(paid)} are at no node")
sys.exit(1 if lost else 0)
