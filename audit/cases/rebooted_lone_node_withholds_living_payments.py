"""N106: A lone node with steady traffic is rebooted, with a right clock. A follower from the start then gets no payment for a lifetime.

By then the living payments from before the reboot have expired unread. In the control the node is down as long, without a reboot.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, isolate, make, need, now, reboot_machine, say, spawn

isolate()
TTL_S: int = 30
node = Node("node", "--ttl", f"{TTL_S}s", "--max-clock-error", "2s").start()


def pay_for(seconds: int) -> list[str]:
    ids = []
    for _ in range(2 * seconds):
        ids.append(node.pay(make()))
        time.sleep(0.5)
    return ids


before = pay_for(TTL_S)
node.stop()
time.sleep(7)
if not CONTROL:
    reboot_machine()
node.start()
living = {it for it in before if int(it[:16], 16) + 1000 * TTL_S > now() + 5000}
need(living, "none is alive")
output = ROOT / "followed"
spawn(BINARY, "watch", "--api", node.api, stdout=output.open("w"), stderr=subprocess.DEVNULL)
after = pay_for(15)
new_seen = len(set(after) & set(output.read_text().split()))
say(f"ready: {node.is_ready()}; the follower has {new_seen} of {len(after)} new payments")
pay_for(TTL_S - 5)
seen = len(living & set(output.read_text().split()))
say(f"in the end it has {seen} of the {len(living)} that had over 5 s to live when it began")
sys.exit(1 if seen < len(living) or new_seen < len(after) // 2 else 0)
