"""N63: A segment that is damaged near its start and also cut short takes its room twice until it expires, so a full pool outgrows its size and is never repaired.

A full pool of 16 MiB has a peer with everything. While the node is stopped, $N segments (all by default) get four bad bytes near the start, and lose their last 12 kB.
In the control they only lose the end.
"""

from harness import *

node = Node("node", "--max-pool-size", "16MiB", listens=True).start()
peer = Node("peer", node, listens=True).start()
need(until(peer.is_ready))
paid = []
while more := node.accepted([make(size=4000) for _ in range(50)]) or time.sleep(1) or node.accepted([make(size=4000)]):
    paid += more
need(until(lambda: peer.holds(paid[-1])))
time.sleep(2)
node.stop(), node.start(), time.sleep(2), node.stop()
for segment in [it for it in node.segments() if it.stat().st_size > 50_000][: int(os.environ.get("N", 99))]:
    with open(segment, "r+b") as file:
        if not CONTROL:
            os.pwrite(file.fileno(), b"rot!", 100)
        file.truncate(segment.stat().st_size - 12_000)
node.start(peer)
count = lambda: len(node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
time.sleep(10)
until(lambda: count() >= len(paid), 65, 2)
kib = int(subprocess.run(["du", "-sk", node.pool], capture_output=True, text=True).stdout.split()[0])
say(f"it holds {count()} of {len(paid)}, and takes {kib} KiB of 16384")
sys.exit(1 if count() < len(paid) or kib > 16384 else 0)
