"""W1551: A gateway's virtual machine is paused with its clocks for a few times `max-clock-error`, far less than a
`ttl`, and its clock is then put right. It had accepted one payment, long before, which all its peers hold. It accepts
nothing by the wrong clock. It then files the whole network's traffic as dead letters, with a critical alert, and the
runbook has the operator hand those back to be paid again.

With --peer-ahead its own clock is always right. One of its three peers' jumps ahead, and the gateway is then rebooted.
In the control its clocks run on through the same pause, or no peer's jumps.
"""

import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, id_of, isolate, make, need, reboot_machine, say, until

FLAGS, PAUSE_S = ["--ttl", "40s", "--max-clock-error", "2s"], 6
isolate()
world = [Node("world", *FLAGS, listens=True).set_clock_error(0) for _ in range(3)]
for it in world:
    it.start(*[other for other in world if other is not it])
node = Node("gateway", *FLAGS, *world, listens=True).set_clock_error(0).start()
need(until(lambda: all(it.is_ready() for it in (node, *world))))
time.sleep(12)
payments = [make()]
node.pay(payments[0])
for _ in range(20):
    payments += world[0].accept([make() for _ in range(50)])
    time.sleep(0.2)
time.sleep(3)
need(all(it.json("/v1/digest").get("count") == len(payments) for it in (node, *world)), "not all was delivered")
if "--peer-ahead" in sys.argv:
    world[1].set_clock_error(0 if CONTROL else 600_000)
    time.sleep(3)
    node.pay(make())
    node.kill()
    time.sleep(PAUSE_S)
    reboot_machine()
    node.start()
else:
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    lag_ms = 0 if CONTROL else -PAUSE_S * 1000
    node.set_clock_error(lag_ms, lag_ms)
    node.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    node.set_clock_error(0, lag_ms)
time.sleep(50)
command = [BINARY, "dead-letters", "--data-dir", node.folder]
letters = set(subprocess.run(command, capture_output=True, text=True, check=True).stdout.split())
say(f"of {len(payments)} payments that every node held, {len(letters & set(map(id_of, payments)))} are dead letters")
sys.exit(int(bool(letters)))
