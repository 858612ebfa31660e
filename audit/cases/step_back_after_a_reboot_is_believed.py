"""L50: A node that has had no peer since a reboot accepts by a clock that it has seen being set back, by less than its downtime.

It starts with the right time while its peer is down, and accepts by that. The clock is then set back by most of a `ttl`.
With --control there is the same downtime, but no reboot.
"""

import sys
import time
import uuid

from harness import CONTROL, ROOT, Node, isolate, make, need, now, run, say, until

isolate()
FLAGS, LAG_MS = ["--no-discovery", "--ttl", "60s", "--max-clock-error", "2s"], 45_000
# With a seed it would accept nothing after the reboot. Its first payment begins its reckoning.
node = Node("node", *FLAGS).set_clock_error().start()
node.pay(make())
node.stop()
time.sleep(50)
if not CONTROL:
    (ROOT / "boot_id").write_text(f"{uuid.uuid4()}\n")
    run(f"mount --bind {ROOT / 'boot_id'} /proc/sys/kernel/random/boot_id")
node.start()
time.sleep(3)
node.pay(make())
node.set_clock_error(-LAG_MS)
time.sleep(2)
paid = node.accepted([make(created=now() - LAG_MS) for _ in range(100)])
say(f"with its clock set back it accepts {len(paid)} of 100")
node.set_clock_error(0)
need(until(lambda: node.submit(make()) == "accepted", 30), "it did not recover")
sys.exit(1 if paid else 0)
