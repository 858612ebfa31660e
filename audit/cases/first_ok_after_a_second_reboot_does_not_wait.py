"""L65: The first OK after a reboot does not wait for its time if the folder still has the promise of an earlier run.

As L65's case, but the node has been rebooted once before, and accepted a payment then. It comes back from the next reboot with the right time and no peer,
accepts one payment, and its machine crashes at once. The clock comes up behind by most of a `ttl`.
In the control the node accepts nothing in the earlier run (L65's own case). With --late the crash comes 3 s after the OK.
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
time.sleep(5)
reboot()
node.start()
time.sleep(1)
CONTROL or node.pay(make())
node.stop()
time.sleep(50)
reboot()
node.start()
time.sleep(3)
node.pay(make())
time.sleep(3 if "--late" in sys.argv else 0)
node.kill()
reboot()
node.set_clock_error(-LAG_MS).start()
time.sleep(2)
paid = node.accepted([make(created=now() - LAG_MS) for _ in range(100)])
say(f"with its clock set back it accepts {len(paid)} of 100")
node.set_clock_error(0)
need(until(lambda: node.submit(make()) == "accepted", 30), "it did not recover")
sys.exit(1 if paid else 0)
