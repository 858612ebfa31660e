"""T57: a node that is restarted after its disk was full has damaged its own record of debts, and refuses digests until expiry.

A node on a real 32 MiB tmpfs dials four listeners, which take 500 payments a second. Another file fills the disk for 20 s. The node
is stopped with SIGTERM, the file is removed, and the node is started again. All its peers are there all the time, and it catches up.
It must then give whole digests and 404s again. In the control the file is removed 8 s before the stop.

Needs `unshare`.
"""

import os
import sys
import threading
import time

from harness import CONTROL, Node, isolate, make, need, run, say, until

isolate()
PEERS, RATE, FULL_S = (int(os.environ.get(name, default)) for name, default in (("PEERS", 4), ("RATE", 500), ("FULL_S", 20)))

peers = []
for _ in range(PEERS):
    peers.append(Node("peer", "--no-discovery", *peers, listens=True).start())
node = Node("node", "--no-discovery", *peers)
node.folder.mkdir()
run(f"mount -t tmpfs -o size=32m tmpfs {node.folder}")
try:
    node.start()
    need(until(node.is_ready))
    is_paying = True

    def pay():
        while is_paying:
            peers[0].batch([make() for _ in range(RATE // 20)])
            time.sleep(0.05)

    threading.Thread(target=pay, daemon=True).start()
    time.sleep(2)
    never_sent, filler = make(), node.folder / "filler"
    with open(filler, "wb", buffering=0) as file:
        while file.write(bytes(1 << 20)) == 1 << 20:
            pass
    time.sleep(FULL_S)
    need(node.submit(make()) == "busy", "the disk is not full")
    if CONTROL:
        filler.unlink()
        time.sleep(8)
    node.stop()
    say(f"it has recorded {len(node.recorded_gaps())} debts")
    filler.unlink(missing_ok=True)
    is_paying = False
    node.start()
    need(until(node.is_ready))
    recovers = until(lambda: node.ask("/v1/digest")[0] == 200 and node.get(never_sent) == 404, 60, 0.5)
    is_same = node.json("/v1/digest?partial=true") == peers[0].json("/v1/digest")
    say(f"ready, holds the same as its peers: {is_same}; digest {node.ask('/v1/digest')[0]}, absent payment {node.get(never_sent)}; "
        f"its log speaks of damage: {'skipped damage' in node.log.read_text()}")
finally:
    node.kill()
    run(f"umount -l {node.folder}")
sys.exit(0 if recovers else 1)
