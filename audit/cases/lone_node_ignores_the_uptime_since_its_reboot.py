"""W1555: A network of one is rebooted, and its node is started only when the machine has been up for longer than a
payment lives. The uptime, which nobody can set and which the node reads, proves that the payment has expired. W265 says
that the node reads just what it would if only its clock had been put right. It serves the payment for another lifetime
all the same.

The node gets a `/proc` of its own, in which the uptime begins at the reboot. In the control there is no reboot.
With --power-cut the machine boots once more, just before the node starts.
"""

import os
import sys
import threading
import time

from harness import CONTROL, Node, isolate, make, need, now, run, say


def boot(name: str, uptime_s: float) -> None:
    global booted_at
    booted_at = time.monotonic() - uptime_s
    with open("/proc/sys/kernel/random/boot_id", "w") as file:
        file.write(f"{name}\n")
    time.sleep(0.2)


def count_uptime() -> None:
    while True:
        with open("/proc/next", "w") as file:
            file.write(f"{time.monotonic() - booted_at:.2f} 0.00\n")
        os.rename("/proc/next", "/proc/uptime")
        time.sleep(0.02)


isolate()
need(os.path.exists("/etc/machine-id"), "this machine has no ID")
run("mount -t tmpfs none /proc")
os.makedirs("/proc/sys/kernel/random")
booted_at = 0.0
boot("first", 5000)
threading.Thread(target=count_uptime, daemon=True).start()
time.sleep(0.2)
node = Node("node", "--ttl", "15s", "--max-clock-error", "2s").start()
receipt = node.json("/v1/transactions", payment := make())
need(receipt["code"] == "accepted")
node.stop()
need(node.recorded("uptime")[0].startswith("first "), "the node does not read this uptime")
if not CONTROL:
    boot("second", 0)
time.sleep(30)
if "--power-cut" in sys.argv and not CONTROL:
    boot("third", 0)
node.start()
uptime_s = time.monotonic() - booted_at
say(f"up for {uptime_s:.0f} s; GET: {node.get(payment)}; digest: {node.json('/v1/digest').get('count')}")
late_s = 0.0
while node.get(payment) == 200 and late_s < 60:
    late_s = (now() - receipt["expires_at_ms"]) / 1000
    time.sleep(0.5)
say(f"last served, in seconds after its expiry: {late_s:.0f}")
sys.exit(int(late_s > 0))
