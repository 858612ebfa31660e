"""L61: The clock is set back by a second reboot. The node forgets the later time by which it has just accepted, and accepts what expires early.

As in L50, it comes back from a reboot with the right time while its peer is down, and accepts by that. Its machine is then rebooted again,
and the clock comes up behind by most of a `ttl`, which is less than the first downtime. In the control that is only a restart, with the same wrong clock.
"""

import uuid

from harness import *

isolate()
FLAGS, LAG_MS, BOOT_ID = ["--no-discovery", "--ttl", "60s", "--max-clock-error", "2s"], 45_000, "/proc/sys/kernel/random/boot_id"


def reboot():
    (file := ROOT / str(uuid.uuid4())).write_text(f"{file.name}\n")
    run(f"mount --bind {file} {BOOT_ID}")
    atexit.register(run, f"umount {BOOT_ID}")


# With a seed it would accept nothing after the reboot. Its first payment begins its reckoning.
node = Node("node", *FLAGS).set_clock_error().start()
node.pay(make())
node.stop()
time.sleep(50)
reboot()
node.start()
time.sleep(3)
node.pay(make())
time.sleep(2)
node.stop()
if not CONTROL:
    reboot()
node.set_clock_error(-LAG_MS).start()
time.sleep(2)
paid = node.accepted([make(created=now() - LAG_MS) for _ in range(100)])
say(f"with its clock set back it accepts {len(paid)} of 100")
node.set_clock_error(0)
need(until(lambda: node.submit(make()) == "accepted", 30), "it did not recover")
sys.exit(1 if paid else 0)
