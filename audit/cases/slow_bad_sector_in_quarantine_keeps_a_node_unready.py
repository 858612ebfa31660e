"""T290: One sector is bad, and takes 3 s to fail, as on a real disk. Its file is in quarantine, and all else is served at once. But
the quarantine's retries count as hung reads (W352), so the node keeps turning unready for as long as that file stays.

It holds a few payments that no peer has; with --held the peer has them, and the case passes.
In the control the sector fails at once.
"""

import pathlib
import struct
import subprocess
import sys
import time

import harness
from harness import CONTROL, ROOT, Node, make, need, say, until

source: str = pathlib.Path(harness.__file__).with_name("bad_sector.c").read_text()
source = source.replace("return errno", f"return sleep({0 if CONTROL else 3}), errno")
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", ROOT / "slow.so"], input=source, text=True, check=True)
peer = Node("peer", listens=True).start()
node = Node("node", peer)
node.environment.update(LD_PRELOAD=str(ROOT / "slow.so"), BAD_SECTOR=str(ROOT / "bad"))
need(until(node.start().is_ready))
if "--held" not in sys.argv:
    peer.stop()
own: list[bytes] = node.accept([make() for _ in range(1000)])
node.stop()
node.start()
time.sleep(3)
(ROOT / "bad").write_bytes(struct.pack("qq", node.segments()[0].stat().st_ino, 0))
node.get(own[0])
need(until(lambda: "dropped bad records" in node.log.read_text(), 150), "nothing went into quarantine")
if "--held" not in sys.argv:
    peer.start()
need(until(lambda: node.get(make()) == 404), "it did not catch up")
time.sleep(10)
answers: list[tuple[bool, int | None]] = []
for _ in range(120):
    time.sleep(0.25)
    answers.append((node.is_ready(), node.get(own[-1])))
unready: int = sum(not it for it, _ in answers)
say(f"unready at {unready} of 120 looks; GETs gave {sorted({str(it) for _, it in answers})}")
say(node.ask("/readyz"), node.submit(make()), node.get(make()))
sys.exit(int(unready > 0))
