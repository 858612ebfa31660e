"""T219: A node accepts 5,000 payments with one stamp while it is cut off. Then its disk fills, and one bit of another such is damaged. After the heal, the
intact ones reach its peer at a few a second.

With --control there is no damage, and with --room the disk does not fill.
"""

import atexit
import contextlib
import sys
import time

from harness import CONTROL, Node, Proxy, isolate, make, need, run, say, until

isolate()
peer = Node("peer", "--no-discovery", Node("whole", "--no-discovery", listens=True).start(), listens=True).start()
is_cut = False
way = Proxy(lambda: None if is_cut else peer.address)
holder = Node("holder", "--no-discovery", way)
holder.folder.mkdir()
run(f"mount -t tmpfs -o size=16m tmpfs {holder.folder}")
atexit.register(run, f"umount -l {holder.folder}")
need(until(holder.start().is_ready), "it is not ready")
is_cut = True
way.close()
need(until(lambda: not holder.status()["links"]), "the link did not end")
stamp = int(time.time() * 1000)
victim, intact = make(created=stamp), [make(created=stamp) for _ in range(5000)]
holder.accept([victim, *intact])
holder.stop()
holder.start()
if "--room" not in sys.argv:
    with contextlib.suppress(OSError):
        (holder.folder / "another-programs-file").write_bytes(bytes(16 << 20))
if not CONTROL:
    holder.damage(victim)
is_cut = False
need(until(lambda: holder.status()["links"], 60), "the link did not come back")

until(lambda: peer.status()["transactions"] >= len(intact), 45, 0.2)
count = min(len(intact), peer.status()["transactions"])
say(f"the peer's /readyz gives {peer.ask('/readyz')[0]}, and a whole digest {peer.ask('/v1/digest')[0]}")
print(f"intact payments that had come 45 s after the heal: {count} of {len(intact)}")
sys.exit(int(count < len(intact)))
