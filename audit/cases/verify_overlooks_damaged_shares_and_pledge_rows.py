"""T2034. One bit is flipped in a cleanly stopped node's folder: in each `pool/shares-*`, and in the pledge's rows. All have checksums.
`verify` must exit with 3 for each.

With --control the bit is in each `*.count`, and in the pledge's head.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say

node = Node("node", "--max-pool-size", "32MiB").start()
node.accept([make(size=30_000) for _ in range(90)])
time.sleep(3)
need(node.stop() == 0)
places = [(it, 20) for it in node.pool.glob("*.count" if CONTROL else "shares-*")]
need(places, "no segment was sealed")
statuses = []
for path, at in [*places, (node.folder / "state.pool-end", 20 if CONTROL else 1000)]:
    sound = path.read_bytes()
    path.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
    statuses.append(
        subprocess.run([BINARY, "verify", "--data-dir", node.folder], check=False, capture_output=True).returncode
    )
    say(path.name, "exits with", statuses[-1])
    path.write_bytes(sound)
sys.exit(int(set(statuses) != {3}))
