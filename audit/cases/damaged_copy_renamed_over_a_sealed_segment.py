"""L72: A running node never reads a file that has been renamed over a sealed segment, if its directory is the same. It scrubs, and vouches for, the old one that it has open.

A backup of the peer's sealed segment has 20 damaged records, and is renamed into place, as `rsync` or `mv` does. Over half a `ttl` later the other node is
stopped, and its pool removed if the log allows. Then the peer is restarted. In the control the same 20 are damaged in the file that the peer has open.
"""

from harness import *

FLAGS = ["--ttl", "120s", "--max-clock-error", "2s"]
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer).start()
payments = node.accept([make() for _ in range(100)])
need(until(lambda: all(map(peer.holds_on_disk, payments))), "the peer did not write them")
time.sleep(12)
segment = next(it for it in peer.segments() if payments[0] in it.read_bytes())
if not CONTROL:
    shutil.copy(segment, peer.folder / "backup")
    os.rename(peer.folder / "backup", segment)
for payment in payments[40:60]:
    peer.damage(payment)
time.sleep(65)
say("damage that the peer has found:", peer.status()["damage_found"], "; its answer to a repeat:", peer.submit(payments[50]))

node.stop()
is_cleared = "may be removed" in node.log.read_text()
if is_cleared:
    shutil.rmtree(node.pool)
peer.stop(), peer.start(), node.start()
until(lambda: all([peer.holds(it) or node.holds(it) for it in payments]), 12, 0.5)
lost = sum(not peer.holds(it) and not node.holds(it) for it in payments)
need(now() < int(id_of(payments[0])[:16], 16) + 120_000, "they have expired")
say(f"the stop gave {'an' if is_cleared else 'no'} all-clear, and {lost} of {len(payments)} accepted payments are at no node")
sys.exit(1 if lost else 0)
