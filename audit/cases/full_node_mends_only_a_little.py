"""N137: A node accepts payments, and then its pool fills. Damage takes some, and a linked peer holds them all.

By default 256 KiB of a segment are zeroed: the backlog takes the room that this frees, and 96 KiB are all that is lent.
With --restart one bit is flipped while the peer is down, and the node is restarted: the losses were only in memory.
With --shared one bit is flipped, and the peer has other payments of that slice, which use up the 96 KiB.
With --removed a segment is removed while the node is stopped. With --traceless its `.count` goes too, so nothing says what it held.
With --sector the first sector of a segment can no longer be read, so its file goes into quarantine.
With --much a third of the segments are removed, and the peer has as much with earlier stamps.
In the control one bit is flipped, and no more.
"""

import os
import struct
import sys
import time

from harness import CONTROL, NODES, ROOT, Node, compile_library, id_of, make, need, now, say, until

form: str = "" if CONTROL else (sys.argv[1:] or ["--zeroed"])[0]
peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", "--max-pool-size", "16MiB", peer)
if form == "--sector":
    node.environment.update(LD_PRELOAD=compile_library("bad_sector"), BAD_SECTOR=str(ROOT / "bad"))
node.start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
node.pay(first := make(created=(stamp := now())))
own = [first, *node.accept([make() for _ in range(999)])]
need(until(lambda: peer.status()["transactions"] == 1000), "the payments did not spread")
backlog = []
for _ in range(8):
    time.sleep(0.2)
    backlog += peer.accept([make(size=50_000) for _ in range(50)])
need(until(lambda: "largest size" in str(node.status()["busy"])), "the pool did not fill")
time.sleep(2)
if form == "--shared":
    peer.accept([make(created=stamp, size=20_000) for _ in range(100)])
time.sleep(2)
if form == "--restart":
    peer.kill()
if form == "--zeroed":
    with node.open_segment_with(first) as file:
        os.pwrite(file.fileno(), bytes(256 << 10), 0)
elif form == "--sector":
    (ROOT / "bad").write_bytes(struct.pack("qq", node.segments()[0].stat().st_ino, 0))
elif form in ("--removed", "--traceless"):
    node.stop()
    (segment := node.segments()[0]).unlink()
    if form == "--traceless":
        next(node.pool.glob(f"{segment.stem}-*.count")).unlink()
    node.start()
elif form == "--much":
    node.stop()
    peer.accept([make(created=stamp - 10_000, size=50_000) for _ in range(60)])
    peer.accept([make(created=stamp - 10_000, size=50_000) for _ in range(60)])
    gone = (segments := node.segments())[: len(segments) // 3]
    held = b"".join(it.read_bytes() for it in gone)
    own = [it for it in backlog if it in held]
    first = own[0]
    for segment in gone:
        segment.unlink()
    node.start()
else:
    node.damage(first)
node.get(first)
need(until(lambda: node.status()["damage_found"] > 0), "the damage was not found")
if form == "--restart":
    time.sleep(1)
    node.stop()
    peer.start()
    node.start()


def lacking() -> int:
    ids = b"".join(bytes.fromhex(id_of(it)) for it in own)
    return len(node.json("/v1/imports/lacking", ids).get("lacking", own))


is_back: bool = until(lambda: node.get(first) == 200 and lacking() == 0, 30, 0.5)
say(f"accepted payments that it still lacks: {lacking()}; the first: {node.get(first)}, again {node.submit(first)}")
sys.exit(int(not is_back))
