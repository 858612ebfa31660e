"""H1213: A node with a small pool and syncs of 90 ms is killed under a steady load, and is down for 12 s. Its `roll` is damaged,
which holds no payments. It starts, relays and admits. But its feed gives no line for tens of seconds, even with `partial=true`, and
payments expire before it has listed them. The store's page has streams wait 5 s at most, for a parent that is lost. None is.

In the control `roll` is intact.
"""

import sys
import threading
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

FLAGS = ["--ttl", "30s", "--max-clock-error", "4s", "--no-discovery"]


def pay_steadily() -> None:
    while not is_over.wait(0.1):
        peer.batch([make(size=2500) for _ in range(40)])


peer, is_over = Node("peer", *FLAGS, listens=True).start(), threading.Event()
node = Node("node", *FLAGS, "--max-pool-size", "16MiB", peer)
node.environment.update(LD_PRELOAD=compile_library("slower_syncs"), SLOW_SYNCS=str(slow := ROOT / "slow"), SYNC_MS="90")
need(until(node.start().is_ready))
threading.Thread(target=pay_steadily, daemon=True).start()
time.sleep(25)
node.kill()
if not CONTROL:
    roll = (node.pool / "roll").read_bytes()
    (node.pool / "roll").write_bytes(bytes([roll[0] ^ 1]) + roll[1:])
time.sleep(12)
slow.touch()
node.start()

began = time.time()
is_listed = until(lambda: b'"id"' in node.ask("/v1/admissions?follow=false&partial=true", timeout=3)[1], 60, 0.2)
took = time.time() - began
say(f"the feed has {'begun after' if is_listed else 'given nothing for'} {took:.0f} s; the node holds {node.status()['transactions']}")
is_over.set()
sys.exit(int(took > 10))
