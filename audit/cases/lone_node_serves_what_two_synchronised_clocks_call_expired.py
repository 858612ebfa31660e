"""W1554: A network of one accepts a payment while a time service keeps its clock. The machine is down for over a
lifetime. It has no clock battery, so it boots with the time at which it went down, and the service steps that 2 s after
the node's start. The stamp and the present time are now both vouched for, and the payment has long expired. The node
serves it for another lifetime. W265 calls this fixed "where a time service kept the clock before the reboot".

With --twice the clock is always right. The machine is rebooted once more, before the service has spoken. In the control
the machine boots once, with the right time.
"""

import subprocess
import sys
import time

from harness import CONTROL, ROOT, Node, isolate, make, need, now, reboot_machine, say

DOWN_S, IS_TWICE = 25, "--twice" in sys.argv
SERVICE = """
#include <stdlib.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>
int adjtimex(struct timex *state) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    state->time.tv_sec = now.tv_sec;
    state->maxerror = access(getenv("IS_SYNCHRONISED"), F_OK) ? 16000000 : 10000;
    return 0;
}
"""
isolate()
library, synchronised = ROOT / "service.so", ROOT / "synchronised"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SERVICE, text=True, check=True)
node = Node("node", "--ttl", "15s", "--max-clock-error", "2s").set_clock_error(0)
node.environment.update(LD_PRELOAD=f"{node.environment['LD_PRELOAD']} {library}", IS_SYNCHRONISED=str(synchronised))
synchronised.touch()
receipt = node.start().json("/v1/transactions", payment := make())
need(receipt["code"] == "accepted")
time.sleep(1)
node.stop()
need(any(it.startswith("synchronised") for it in node.recorded("testimony")), "it does not read the service")
synchronised.unlink()
if IS_TWICE and not CONTROL:
    reboot_machine()
    node.start()
    time.sleep(1)
    node.stop()
time.sleep(DOWN_S)
reboot_machine()
with_the_service = dict(node.environment)
node.set_clock_error(0 if CONTROL or IS_TWICE else -DOWN_S * 1000).environment.update(with_the_service)
node.start()
time.sleep(2)
node.set_clock_error(0)
synchronised.touch()
time.sleep(3)
say("GET:", node.get(payment), "; digest:", node.json("/v1/digest").get("count"))
late_s = 0.0
while node.get(payment) == 200 and late_s < 60:
    late_s = (now() - receipt["expires_at_ms"]) / 1000
    time.sleep(0.5)
say(f"last served, in seconds after its expiry: {late_s:.0f}")
sys.exit(int(late_s > 0))
