"""W196: In a mixed network, a listener that has been down for five minutes denies what its diallers of 0.1.0 hold.

Four listeners of this release each have eight diallers of $TIDEWIRE_OLD. The listeners are stopped for 321 s, and each dialler accepts a payment.
Once a listener is back it must not answer 404 for any. With --control the diallers are of this release.
"""

from harness import *

DIALLER = BINARY if CONTROL else os.environ["TIDEWIRE_OLD"]
listeners = [Node("listener", listens=True).start() for _ in range(4)]
diallers = {it: [Node("dialler", it, program=DIALLER).start() for _ in range(8)] for it in listeners}
need(until(lambda: all(it.is_ready() and it.status()["peers"]["inbound"] == 8 for it in listeners), 60, 0.2))
time.sleep(5)
[it.stop() for it in listeners]
time.sleep(2)
lacking = {(listener, it.pay(make())) for listener in listeners for it in diallers[listener]}
time.sleep(319)

[it.start() for it in listeners]
began, denials = time.time(), {}
while lacking and time.time() - began < 60:
    for listener, payment in list(lacking):
        status = listener.get(payment)
        if status == 200:
            lacking.remove((listener, payment))
        elif status == 404:
            denials.setdefault(payment, []).append(time.time() - began)
    time.sleep(0.1)
say(f"all had come after {time.time() - began:.0f} s; {len(denials)} of 32 were denied:", *(f"{it[0]:.1f}-{it[-1]:.1f} s" for it in denials.values()))
sys.exit(1 if denials else 0)
