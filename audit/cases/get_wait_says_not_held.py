"""W18: `get --wait` with several nodes says "not held" (status 1) of a payment that its first node has held for
seconds.

Two nodes, `--wait 10s`. The first accepts the payment 6 s into the wait. The second is frozen. Control: the same,
with only the first node named.
"""

import signal
import sys
import time

from harness import BINARY, Node, id_of, make, say, spawn, until

Node.timeout_s = 15

first, second = Node("first"), Node("second")
first.start("--listen", first.address)
second.start("--seed", first.address)
assert until(lambda: first.is_ready() and second.is_ready(), 20)
second.process.send_signal(signal.SIGSTOP)


def trial(name, api):
    payment = make(payload=name.encode())
    get = spawn(BINARY, "get", "--api", api, "--wait", "10s", id_of(payment), stdout=-1, stderr=-1, text=True)
    time.sleep(6)
    first.pay(payment)
    say(f"{name}: the first node has accepted it, 6 s into a wait of 10 s")
    output, errors = get.communicate(timeout=60)
    say(f"{name}: status {get.returncode}, output {output!r}, last error {errors.strip().splitlines()[-1:]}")
    return get.returncode == 0


assert trial("control, one node", first.api)
sys.exit(0 if trial("two nodes", f"{first.api},{second.api}") else 1)
