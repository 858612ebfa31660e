"""L73: L24 in a rolling upgrade: an upgraded node takes the promise of a 9969ad98 peer, which has read only its newest 64 MiB, for its all-clear.

The node accepts 100 payments among 150 MB of others. 20 of them are damaged at its only peer, where nothing reads them. The node is stopped, and
its pool is removed if the log allows. $TIDEWIRE_OLD is the program of 9969ad98. In the control the peer has been upgraded too, with the same damage.
"""

from harness import *

peer = Node("peer", listens=True, program=BINARY if CONTROL else os.environ["TIDEWIRE_OLD"]).start()
node = Node("node", peer).start()
fill = lambda mb: [node.accept([make(size=50_000) for _ in range(40)])[-1] for _ in range(mb // 2)][-1]
fill(20)  # The scrub has just begun with these.
payments = node.accept([make() for _ in range(100)])
last = fill(130)
need(until(lambda: peer.holds(last) and node.is_ready(), 60), "the peer did not get them")
time.sleep(3)
for payment in payments[40:60]:
    peer.damage(payment)

node.stop()
say(node.log.read_text().splitlines()[-2])
is_cleared = "may be removed" in node.log.read_text()
if is_cleared:
    shutil.rmtree(node.pool)
node.start()
until(lambda: all([peer.holds(it) or node.holds(it) for it in payments]), 20, 0.5)
lost = sum(not peer.holds(it) and not node.holds(it) for it in payments)
say(f"the stop gave {'an' if is_cleared else 'no'} all-clear, and {lost} of {len(payments)} accepted payments are at no node")
sys.exit(1 if lost else 0)
