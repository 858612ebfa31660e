"""W175: A peer whose clock shows 1970 makes a node that has lost its clock too serve what had expired, though such a time is said to hold back no expiry.

A node and its seed hold a payment that has expired, and is in no answer. Both lose power, and boot in 1970. In the control the seed boots with the right time.
"""

import uuid

from harness import *

isolate()
FLAGS, BOOT_ID = ["--no-discovery", "--ttl", "30s", "--max-clock-error", "20s"], "/proc/sys/kernel/random/boot_id"
peer = Node("peer", *FLAGS, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, peer).set_clock_error().start()
need(until(node.is_ready))
old, young = node.accept([make(created=now() - 19_000), make(created=now() + 19_000)])
need(until(lambda: node.get(old) == 404, 40), "it did not expire")
time.sleep(12)
node.kill(), peer.kill()
(file := ROOT / str(uuid.uuid4())).write_text(f"{file.name}\n")
run(f"mount --bind {file} {BOOT_ID}")
atexit.register(run, f"umount {BOOT_ID}")
node.set_clock_error(10_000 - now()).start()
time.sleep(2)
alone = node.get(old)
peer.set_clock_error(0 if CONTROL else 10_000 - now()).start()
is_revived = until(lambda: node.holds(old), 12)
say(f"the expired payment: {alone} while the node is alone, and {node.get(old)} beside its seed")
sys.exit(int(is_revived))
