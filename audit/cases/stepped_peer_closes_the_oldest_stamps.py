"""W127: Beside a peer whose clock has been stepped forward by less than is allowed, a node neither fetches nor waits for the oldest payments.

The peer goes on holding and serving them, since expiry ignores a step that no peer confirms. The control leaves the step out.
"""

from harness import *

TTL, ERROR, STEP = 60, 40, 35
flags = (f"--ttl={TTL}s", f"--max-clock-error={ERROR}s", "--no-discovery")
a = Node("a", *flags, listens=True).set_clock_error().start()
b = Node("b", a, *flags).start()
need(until(lambda: a.is_ready() and b.is_ready()))
time.sleep(12)
b.kill()
created = now() - (ERROR - 2) * 1000
payment = make(created=created)
a.pay(payment)
expires = created / 1000 + TTL + ERROR
time.sleep(expires - 30 - time.time())
a.set_clock_error(0 if CONTROL else STEP * 1000)
time.sleep(1)
b.start()
denials = []
while time.time() < expires - 5:
    if b.get(payment) == 404 and a.holds(payment):
        denials.append(expires - time.time())
    time.sleep(0.1)
say(f"the first node holds it: {a.holds(payment)}; the second: {b.holds(payment)}, ready: {b.is_ready()}")
if denials:
    say(f"{len(denials)} times 404, from {denials[0]:.0f} s to {denials[-1]:.0f} s before its expiry")
sys.exit(bool(denials))
