"""W1476. Gateways take payments from their own clients and from their peer. Each is killed, and stays down until all has
expired. Their dead letters may then have only what was submitted to them. But some have payments that came from the
peer.

A sync takes 20 ms on their disks. With --control the gateways are stopped cleanly.
"""

import concurrent.futures
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, id_of, make, need, say, until

FLAGS = ["--ttl", "8s", "--max-clock-error", "2s", "--no-discovery"]
LIBRARY = compile_library("slower_syncs")


def foreign_letters(_: int) -> int:
    peer = Node("peer", *FLAGS, listens=True).start()
    node = Node("node", *FLAGS, peer)
    node.environment.update(LD_PRELOAD=LIBRARY, SLOW_SYNCS=str(ROOT), SYNC_MS="20")
    node.start()
    need(until(node.is_ready))
    theirs: set[str] = set()
    is_over = threading.Event()

    def pay(it: Node, count: int) -> None:
        while not is_over.wait(0.002):
            ids = list(map(id_of, it.accepted([make() for _ in range(count)])))
            theirs.update(ids if it is peer else [])

    payers = [threading.Thread(target=pay, args=it) for it in ((node, 1), (node, 1), (node, 1), (peer, 20))]
    for payer in payers:
        payer.start()
    time.sleep(3)
    node.stop() if CONTROL else node.kill()
    is_over.set()
    for payer in payers:
        payer.join()
    time.sleep(12)
    node.start()
    time.sleep(4)
    letters = set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
    say(f"{len(letters)} letters, of which {len(letters & theirs)} were submitted only to the peer")
    node.kill()
    peer.kill()
    return len(letters & theirs)


with concurrent.futures.ThreadPoolExecutor(24) as threads:
    runs = []
    for at in range(24):
        runs.append(threads.submit(foreign_letters, at))
        time.sleep(1)
sys.exit(int(sum(it.result() for it in runs) > 0))
