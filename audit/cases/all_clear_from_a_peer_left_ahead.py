"""L66: Once the node's own clock has been put right, its stop counts the promise of a peer that is still far ahead.

As in L60's second case, a node accepts payments while its three peers are down. Its clock jumps ahead by two thirds of the `ttl`, with that of the one peer
that comes back, and of one behind that. Its own is then put right, so that its clock and the word of the other two both say that this peer is ahead. It is stopped $WAIT seconds later, and its pool
is removed if the log allows. Later all clocks are right, and all nodes are back. In the control its clock is not put right before the stop.
"""

from harness import *

FLAGS, ERROR_MS = ["--no-discovery", "--ttl", "150s", "--max-clock-error", "2s"], 100_000
right = [Node("right", *FLAGS, listens=True).start() for _ in range(2)]
other = Node("other", *FLAGS, listens=True).set_clock_error().start()
twin = Node("twin", *FLAGS, other, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, *right, twin).set_clock_error().start()
time.sleep(13)
[it.kill() for it in (*right, twin, other)]
paid, paid_at = node.accept([make() for _ in range(20)]), time.time()
time.sleep(1)
node.set_clock_error(ERROR_MS)
[it.set_clock_error(ERROR_MS).start() for it in (other, twin)]
time.sleep(20)
if not CONTROL:
    node.set_clock_error(0)
time.sleep(float(os.environ.get("WAIT", 10)))
say("readiness:", node.ask("/readyz"))
node.stop()
say(node.log.read_text().splitlines()[-2])
is_retired = "may be removed" in node.log.read_text()
if is_retired:
    shutil.rmtree(node.pool)
if not is_retired:
    node.start()
time.sleep(max(0, paid_at + 70 - time.time()))
say("on the others' disks:", twin.holds_on_disk(paid[0]), other.holds_on_disk(paid[0]))
[it.set_clock_error(0) for it in (node, twin, other)]
[it.start() for it in right+([node] if is_retired else [])]
time.sleep(30)
lost = [it for it in paid if not any(holder.holds(it) for holder in NODES)]
say(f"{time.time() - paid_at:.0f} s after the OK, with a ttl of 150 s, all clocks right and all nodes back, {len(lost)} of {len(paid)} are at no node")
sys.exit(1 if lost else 0)
