"""W33: Two disks are full. A third node shows one of them a payment, and dies. The other gets room, and accepts one of its own in that slice.

The first node is restarted with room and gets that one, which meets the count. The sample is one of many that all share, so
it denies the payment. So does its peer, for which it vouches, and both leave it out of their digests (W1).
It mounts small tmpfs, by way of `unshare -Urnm`.
"""

import atexit
import subprocess
import sys
import time

from harness import Node, isolate, make, need, now, until

isolate()


def on_a_small_disk(node):
    node.folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,nr_inodes=200", "none", node.folder], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", node.folder])
    return node


def fill(node):
    try:
        (node.folder / "other").write_bytes(bytes(4 << 20))
    except OSError:
        need(until(lambda: node.submit(make(size=20_000)) == "busy"))


def denies(node):
    return node.get(payment) == 404 or node.ask("/v1/digest")[0] == 200


holder = Node("holder", "--no-discovery", listens=True).start()
other = on_a_small_disk(Node("other", "--no-discovery", listens=True)).start()
node = on_a_small_disk(Node("node", "--no-discovery", holder, other)).start()
need(until(lambda: node.is_ready() and node.status()["peers"]["outbound"] == 2))
stamp = now()
shared = holder.accept([make(size=100, created=stamp) for _ in range(200)])
need(until(lambda: all(other.holds(it) for it in shared)))
fill(node)
fill(other)
payment = holder.pay(make(created=stamp))
time.sleep(20)
need(not other.holds(payment), "a payment has spread")
holder.kill()
time.sleep(1)
need(node.get(payment) == 503, "it was denied before the restart")
node.kill()
for it in (node, other):
    (it.folder / "other").unlink()
own = make(created=stamp)
need(until(lambda: other.submit(own) == "accepted"))
node.start()
need(until(lambda: node.holds(own)))
is_denied = until(lambda: denies(node) or denies(other), 15)
print(f"denied after the restart: {is_denied}. Its peer gives {other.get(payment)}")
holder.start()
need(until(lambda: node.holds(payment) and node.get(make()) == 404, 60), "the debt was not met")
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, other)), 60), "a digest is still refused")
sys.exit(1 if is_denied else 0)
