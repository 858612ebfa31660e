"""All: A node of 0.3.0 has dead letters, payments that no peer has, and some that its peer has had. It is upgraded after a stop, and
another after a kill. Each must serve all that lives, keep its letters, and add just the undelivered payments to those when they expire.
"""

import concurrent.futures
import os
import subprocess
import sys
import time

from harness import BINARY, Node, id_of, make, need, say, until

FLAGS, EARLIER = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"], os.environ["TIDEWIRE_0_3_0"]


def letters_of(node: Node) -> list[str]:
    return subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split()


def opens_whole(is_killed: bool) -> bool:
    peer = Node("peer", *FLAGS, listens=True, program=EARLIER).start()
    node = Node("node", *FLAGS, peer, program=EARLIER).start()
    need(until(node.is_ready))
    peer.stop()
    dead = node.accept([make() for _ in range(3)])
    need(until(lambda: node.status()["dead_letters"] == len(dead), 40, 0.5))
    need(until(peer.start().is_ready) and until(node.is_ready, 60))
    delivered = node.accept([make() for _ in range(5)]) + peer.accept([make() for _ in range(5)])
    need(until(lambda: all(it.holds(payment) for it in (node, peer) for payment in delivered)))
    time.sleep(2)
    peer.kill()
    pledged = node.accept([make() for _ in range(4)])
    node.kill() if is_killed else node.stop()

    node.program = BINARY
    node.start()
    is_whole = all(node.get(it) == 200 for it in delivered + pledged) and letters_of(node) == list(map(id_of, dead))
    until(lambda: node.status()["dead_letters"] >= len(dead + pledged), 40, 0.5)
    time.sleep(2)
    is_marked = (node.folder / "pool-has-vanished").exists()
    say(f"killed: {is_killed}; whole: {is_whole}; marked: {is_marked}; letters: {len(letters_of(node))} of 7")
    return is_whole and not is_marked and sorted(letters_of(node)) == sorted(map(id_of, dead + pledged))


with concurrent.futures.ThreadPoolExecutor() as threads:
    sys.exit(int(not all(list(threads.map(opens_whole, (False, True))))))
