"""W111: Damage to a sealed segment's index is found neither by the scrub nor by the runbook's cure, so `verify` goes on saying "Damaged".

One bit is flipped. The node then runs for over half a `ttl`, and is given the runbook's `watch --no-follow --partial`.
It must have found the damage, and `verify` must then say "Sound". The control flips a bit of a record.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, id_of, make, need, say, until

SHARED = ["--ttl", "40s", "--max-clock-error", "60s"]
node = Node("node", *SHARED, listens=True).start()
peer = Node("peer", *SHARED, node).start()
payments = node.accept([make() for _ in range(3000)])
need(until(lambda: peer.status()["transactions"] == 3000))
node.stop()
node.start()
time.sleep(3)
node.stop()


def verify():
    return subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True, text=True)


need(verify().returncode == 0)
segment = node.segments()[0]
data = bytearray(segment.read_bytes())
data[data.index(payments[0]) + 100 if CONTROL else data.rindex(bytes.fromhex(id_of(payments[0]))) + 20] ^= 1
segment.write_bytes(data)
need(verify().returncode == 3, "the damage is not seen")

node.start()
need(until(node.is_ready))
subprocess.run([BINARY, "watch", "--no-follow", "--partial", "--api", node.api], stdout=subprocess.DEVNULL, check=True)
time.sleep(30)
status = node.status()
need(status["transactions"] == 3000, status)
node.stop()
after = verify()
say(f"damage_found is {status['damage_found']}; verify exits with {after.returncode}: {after.stdout.splitlines()[0]}")
sys.exit(0 if status["damage_found"] and after.returncode == 0 else 1)
