"""L1204: A node accepts payments while its peer is down. As they expire, reads of one sector fail for 3 s, and then work again.
Failed reads must cost only time, and a sector is given up only after 5 s. But the payments are counted as lost at the first failure,
and deleted.

In the control no read fails.
"""

import struct
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, id_of, make, need, now, say, until

FLAGS, LIFE_S = ["--ttl", "20s", "--max-clock-error", "2s"], 22
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer)
node.environment.update(LD_PRELOAD=compile_library("bad_sector"), BAD_SECTOR=str(note := ROOT / "bad-sector"))
need(until(node.start().is_ready))
peer.stop()
created = now()
payments = node.accept([make(created=created) for _ in range(40)])
# Memory then no longer has them, as after a few seconds of traffic.
need(node.stop() == 0)
node.start()
time.sleep(created / 1000 + LIFE_S - 0.7 - time.time())
(segment,) = [it for it in node.segments() if payments[0] in it.read_bytes()]
if not CONTROL:
    note.write_bytes(struct.pack("qq", segment.stat().st_ino, 0))
time.sleep(3)
note.unlink(missing_ok=True)

letters = lambda: subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split()
lacking = lambda: set(map(id_of, payments)) - set(letters())
until(lambda: not lacking(), 20, 0.5)
say(len(lacking()), "of 40 are no dead letters;", [it for it in node.log.read_text().splitlines() if " INFO " not in it])
sys.exit(int(bool(lacking())))
