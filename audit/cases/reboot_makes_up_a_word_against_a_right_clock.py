"""T88: Since L66's fix, a reboot makes up a word of the peers for a time that none has said, and that refutes a clock which is right.

A node with three outbound peers is an hour ahead. It is rebooted, and comes up half an hour ahead, and its clock is put right 2 s later. Only one of the peers is still there.
All clocks are right from then on. In the control it comes up with the right time.
"""

import uuid

from harness import *

isolate()
BOOT_ID = "/proc/sys/kernel/random/boot_id"
peers = [Node("peer", "--no-discovery", listens=True).start() for _ in range(3)]
node = Node("node", "--no-discovery", *peers).set_clock_error(3_600_000).start()
time.sleep(13)
node.stop()
[it.kill() for it in peers[1:]]
(file := ROOT / "boot").write_text(f"{uuid.uuid4()}\n")
run(f"mount --bind {file} {BOOT_ID}")
atexit.register(run, f"umount {BOOT_ID}")
node.set_clock_error(0 if CONTROL else 1_800_000).start()
time.sleep(2)
node.set_clock_error(0)
is_well = until(lambda: node.submit(make()) == "accepted", 60, 0.5)
say("it accepts:", is_well, node.ask("/readyz"), node.status()["peers"])
sys.exit(not is_well)
