"""L1206: A node has filed one dead letter. That small file then cannot be read, for good, while the rest of the disk is sound and
has room. Twenty more payments expire undelivered. They are never written, `dead-letters` lists none, and the pool deletes them.
A clean restart then loses them, and no counter shows that.

In the control the file can be read.
"""

import struct
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, id_of, make, need, say, until

FLAGS = ["--ttl", "10s", "--max-clock-error", "2s", "--no-discovery"]
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer)
node.environment.update(LD_PRELOAD=compile_library("bad_inode"), BAD_INODE=str(note := ROOT / "bad-inode"))
need(until(node.start().is_ready))
peer.stop()
node.pay(make())
files = lambda: sorted(node.folder.glob("*.dead-letters"))
need(until(files, 30))
time.sleep(1)
if not CONTROL:
    note.write_bytes(struct.pack("Q", files()[0].stat().st_ino))

ids = set(map(id_of, node.accept([make() for _ in range(20)])))
time.sleep(25)
counters = lambda: [it for it in node.ask("/metrics")[1].decode().splitlines() if it.startswith("tidewire_dead")]
# The command's own reads do not fail, so this is all that is on the disk.
letters = lambda: set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
say(f"{len(ids - letters())} of 20 are not filed;", counters())
need(node.stop() == 0)
node.start()
until(lambda: ids <= letters(), 10, 0.5)
say(f"after a restart {len(ids - letters())} are not;", counters())
say([it for it in node.log.read_text().splitlines() if " ERROR " in it])
sys.exit(int(bool(ids - letters())))
