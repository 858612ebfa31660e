"""W287: a node denies a payment that a linked, answering outbound peer has accepted, and says that it cannot read just now.

The holder accepts 200 payments while the node is down, and one of its sectors then fails. The node, which has a second outbound peer,
must give no 404 and no short digest. This is `peer_with_an_unread_file_vouches` with one more peer, which --control leaves out.
"""

import struct
import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, now, say, until

note = ROOT / "bad-sector"
holder = Node("holder", "--no-discovery", listens=True)
holder.environment.update(LD_PRELOAD=compile_library("bad_sector"), BAD_SECTOR=str(note))
others = [] if CONTROL else [Node("other", "--no-discovery", listens=True).start()]
node = Node("node", "--no-discovery", holder.start(), *others).start()
need(until(node.is_ready))
node.stop()

payment = holder.accept([make(size=2000, created=now() - 100_000) for _ in range(200)])[100]
holder.stop()
holder.start()
time.sleep(3)
segment = next(it for it in holder.segments() if payment in it.read_bytes())
note.write_bytes(struct.pack("qq", segment.stat().st_ino, segment.read_bytes().index(payment) // 4096 * 4096))
need(until(lambda: holder.get(payment) == 503 and holder.status()["transactions"] < 200, 30, 0.2), "the sector is not set aside")

node.start()
need(until(lambda: node.status()["transactions"] > 150), "the node fetched nothing")
denials = short_digests = 0
for _ in range(20):
    denials += node.get(payment) == 404
    short_digests += node.json("/v1/digest").get("count", 200) < 200
    time.sleep(1)
say(f"the holder answers {holder.get(payment)}, and the node {node.get(payment)}; a repeat gets `{node.submit(payment)}`")
note.unlink()
need(until(lambda: node.get(payment) == 200, 45, 0.3), "it does not come once the sector can be read")
print(f"in 20 askings, {short_digests} short digests; 404s: {denials}")
sys.exit(1 if denials or short_digests else 0)
