"""W1223: Nodes accept a few payments, and are stopped cleanly as soon as their peer serves those. They stay down until all
has expired. None may then have a dead letter.
"""

import concurrent.futures
import sys
import time

from harness import Node, make, need, say, until

FLAGS = ["--ttl", "8s", "--max-clock-error", "2s", "--no-discovery"]


def letters_after_a_stop(node: Node) -> int:
    need(until(node.start().is_ready))
    ids = list(map(node.pay, [parent := make(), make([parent]), make()]))
    need(until(lambda: all(map(peer.holds, ids))))
    need(node.stop() == 0 and node.has_handed_over(), "the handover did not end")
    time.sleep(12)
    node.start()
    time.sleep(4)
    return int(node.status()["dead_letters"])


peer = Node("peer", *FLAGS, listens=True).start()
with concurrent.futures.ThreadPoolExecutor(12) as threads:
    letters = list(threads.map(letters_after_a_stop, [Node("node", *FLAGS, peer) for _ in range(12)]))
say("dead letters:", letters)
sys.exit(int(any(letters)))
