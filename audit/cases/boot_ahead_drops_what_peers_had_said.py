"""L70: A boot far ahead makes a node forget that its peer has refuted its clock.

A new node is behind by most of a `ttl`, as its peer tells it before it leaves. One boot has a clock that is an hour ahead, and the next is
behind as before. It must not accept by that. In the control both are behind.
"""

import uuid

from harness import *

isolate()
FLAGS, LAG_MS, BOOT_ID = ["--no-discovery", "--ttl", "60s", "--max-clock-error", "2s"], 45_000, "/proc/sys/kernel/random/boot_id"

peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer).set_clock_error(-LAG_MS).start()
need(until(lambda: "clock" in (node.status()["busy"] or "")), "its peer did not refute it")
for error_ms in -LAG_MS if CONTROL else 3_600_000, -LAG_MS:
    time.sleep(1), node.stop(), peer.kill()
    (file := ROOT / str(uuid.uuid4())).write_text(f"{file.name}\n")
    run(f"mount --bind {file} {BOOT_ID}")
    atexit.register(run, f"umount {BOOT_ID}")
    node.set_clock_error(error_ms).start()
paid = node.accepted([make(created=now() - LAG_MS) for _ in range(100)])
say(f"it accepts {len(paid)} of 100 that have 17 s to live, with a ttl of 60 s")
sys.exit(bool(paid))
