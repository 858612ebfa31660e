"""L1556: A first node's machine has no clock battery. systemd does not start such a machine in 1970, but at the day
on which systemd was built, here in 2023. The node's only bound is 2020. Its own program is years younger than that
time, and by L10's own rule it could refuse. It accepts, and the payment reaches nobody.

In the control the clock shows 2019.
"""

import sys

from harness import CONTROL, Node, make, now, say, until

error_ms = (1_560_000_000_000 if CONTROL else 1_690_000_000_000) - now()
first = Node("first", listens=True).set_clock_error(error_ms).start()
say("the submission:", code := first.submit(payment := make(created=now() + error_ms)))
if code != "accepted":
    sys.exit(0)
first.set_clock_error(0)
others = [Node("other", first, listens=True).start() for _ in range(2)]
until(lambda: all(it.get(payment) == 200 for it in others), 25, 1)
say("GET:", answers := [it.get(payment) for it in (first, *others)])
sys.exit(int(set(answers) != {200}))
