"""L1208: A node imports payments while its peer is down, and is stopped. Its `state.pool-end` is cut to nothing, or with --removed
removed. A damaged pledge must pledge everything. But `verify` says "Sound", the start logs nothing, and the payments expire with no
dead letter.

In the control a bit of that file's head is flipped instead.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS = ["--ttl", "20s", "--max-clock-error", "2s"]
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer).start()
need(until(node.is_ready))
peer.stop()
source = Node("source", *FLAGS).start()
ids = {source.pay(make()) for _ in range(5)}
source.stop()
subprocess.run([BINARY, "import", source.folder, "--api", node.api], check=True)
time.sleep(2)
need(node.stop() == 0)

pledge = node.folder / "state.pool-end"
sound = pledge.read_bytes()
pledge.write_bytes(sound[:70] + bytes([sound[70] ^ 1]) + sound[71:] if CONTROL else b"")
if "--removed" in sys.argv and not CONTROL:
    pledge.unlink()
verdict = subprocess.run([BINARY, "verify", "--data-dir", node.folder], check=False).returncode
node.start()
time.sleep(26)
letters = set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
say("`verify` ends with", verdict, ";", len(ids & letters), "of 5 are dead letters")
sys.exit(int(verdict != 3 or not ids <= letters))
