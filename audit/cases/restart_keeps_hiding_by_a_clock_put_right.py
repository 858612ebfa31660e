"""W117: A restart with the clock put right no longer brings back what that had hidden, if it was ahead by under twice the error.

A lone node, which a peer has once told the time, comes back from a reboot 39 s ahead, with a `ttl` of 60 s and an error of 20 s, and hides a payment that is 44 s old.
It is stopped, put right and started. With --control the clock is 50 s ahead.
"""

import sys
import time
import uuid

from harness import CONTROL, ROOT, Node, isolate, make, need, run, say

isolate()
node = Node("node", "--ttl", "60s", "--max-clock-error", "20s").set_clock_error().as_if_told().start()
node.pay(payment := make())
paid_at = time.time()
time.sleep(2)
node.stop()
(ROOT / "boot_id").write_text(f"{uuid.uuid4()}\n")
run(f"mount --bind {ROOT / 'boot_id'} /proc/sys/kernel/random/boot_id")
node.set_clock_error(50_000 if CONTROL else 39_000).start()
time.sleep(paid_at + 45 - time.time())
need(not node.holds(payment), "it was not hidden")
node.stop()
node.set_clock_error(0).start()
time.sleep(3)
say(f"{time.time() - paid_at:.0f} s after the OK, with the clock right: GET {(answer := node.get(payment))}, a repeat {node.submit(payment)}")
sys.exit(0 if answer == 200 else 1)
