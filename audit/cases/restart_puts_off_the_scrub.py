"""T194: KP8: damage is to be found within half a `ttl` of its segment's end, but each restart begins that time anew.

A record in a finished segment is damaged, and nobody reads it. The node is restarted cleanly every 0.4 `ttl`, or with --control not at all.
"""

import sys
import time

from harness import CONTROL, Node, make, need, until

TTL = 60
flags = ("--ttl", f"{TTL}s", "--max-clock-error", "5s", "--no-discovery")
peer = Node("peer", *flags, listens=True).start()
node = Node("node", *flags, peer).start()
need(until(node.is_ready))
payments = node.accept([make() for _ in range(200)])
need(until(lambda: any("-" in it.name for it in node.segments())), "no segment was sealed")
ended = restarted = time.time()
time.sleep(0.5)
node.damage(payments[100])

found = None
while found is None and time.time() - ended < 0.9 * TTL:
    if node.status()["damage_found"] or "found damage" in node.log.read_text():
        found = time.time() - ended
    elif not CONTROL and time.time() - restarted > 0.4 * TTL:
        need(node.stop() == 0)
        node.start()
        restarted = time.time()
    time.sleep(0.2)
print(f"promised within {TTL // 2} s; " + (f"not found in {0.9 * TTL:.0f} s" if found is None else f"found after {found:.0f} s"))
sys.exit(0 if found is not None and found <= TTL / 2 + 3 else 1)
