"""W23: What a node learns while its disk is full is forgotten at a restart. It mounts a small tmpfs, by way of `unshare -Urnm`.

1. A peer shows a payment that the node has no room for, and dies. The node is restarted with room, and denies it.
2. Peers refute its clock. It is restarted while they are away, and hides what it had accepted.
3. The first node of a network has its first peer. It is restarted, takes itself for the first again, and denies.
"""

import atexit
import subprocess
import sys
import time

from harness import Node, isolate, make, need, until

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


def restart_with_room(node):
    node.kill()
    (node.folder / "other").unlink()
    node.start()


def debt():
    holder, other = (Node(name, "--no-discovery", listens=True) for name in ("holder", "other"))
    holder.start()
    node = on_a_small_disk(Node("node", "--no-discovery", holder, other)).start()
    need(until(node.is_ready))
    fill(node)
    payment = holder.pay(make())
    time.sleep(20)
    holder.kill()
    # Any earlier, and the node would have ferried the payment there.
    other.start()
    time.sleep(1)
    need(until(lambda: other.is_ready() and node.status()["peers"]["outbound"] == 1))
    need(other.get(payment) != 200, "the payment has spread")
    need(node.get(payment) == 503, "it was denied before the restart")
    restart_with_room(node)
    is_denied = until(lambda: node.get(payment) == 404, 15)
    print(f"debt: denied after the restart: {is_denied}")
    holder.start()
    need(until(lambda: node.holds(payment) and node.get(make()) == 404), "the debt was not met")
    return not is_denied


def clock():
    node = on_a_small_disk(Node("node", listens=True)).set_clock_error().start()
    peers = [Node("peer", node).start() for _ in range(2)]
    need(until(lambda: node.status()["peers"]["inbound"] == 2))
    payment = node.pay(make())
    time.sleep(1)
    fill(node)
    node.set_clock_error(5 * 3_600_000)
    time.sleep(15)
    need(node.holds(payment), "it was hidden before the restart")
    for peer in peers:
        peer.kill()
    restart_with_room(node)
    print(f"clock: GET gives {node.get(payment)} after the restart")
    return node.holds(payment)


def first():
    node = on_a_small_disk(Node("node", listens=True)).start()
    fill(node)
    peer = Node("peer", node).start()
    need(until(lambda: node.status()["peers"]["inbound"] == 1))
    payment = peer.pay(make())
    time.sleep(2)
    peer.kill()
    restart_with_room(node)
    print(f"first: GET gives {node.get(payment)} after the restart")
    return node.get(payment) != 404


sys.exit(0 if all([debt(), clock(), first()]) else 1)
