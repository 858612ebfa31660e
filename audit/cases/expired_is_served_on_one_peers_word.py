"""W106: A node with a right clock serves a payment that has expired, while its only peer says that it is earlier.

The same goes for one that has been rebooted since the payment expired, if a stranger is the first to tell it the time (W11).
Neither can tell whose clock is wrong, so each must answer 503, in a listing and a digest too.
"""

import sys
import time

from harness import Node, id_of, isolate, make, need, reboot_machine, say, until

isolate()
FLAGS = ["--ttl", "10s", "--max-clock-error", "2s", "--no-discovery"]
running, rebooted = (Node(name, *FLAGS, listens=True).start() for name in ("running", "rebooted"))
honest = Node("honest", *FLAGS, running, rebooted).start()
need(until(lambda: running.is_ready() and rebooted.is_ready()))
running.pay(paid := make())
need(until(lambda: rebooted.holds(paid)))
honest.stop()
rebooted.stop()
Node("behind", *FLAGS, running).set_clock_error(-60_000).start()
time.sleep(30)
reboot_machine()
Node("stranger", *FLAGS, rebooted.start()).set_clock_error(-60_000).start()
need(until(lambda: rebooted.status()["transactions"] == running.status()["transactions"] == 1), "they do not both keep it")

paths = [f"/v1/transactions/{id_of(paid)}", "/v1/admissions/page?partial=true", "/v1/digest?partial=true"]
answers = [node.ask(path)[0] for node in (running, rebooted) for path in paths]
say("the payment, a page and a digest, at each:", answers)
sys.exit(0 if set(answers) == {503} else 1)
