"""W202: a listener that comes from 0.1.0 and is restarted during its first wait denies what its old diallers hold.

It has been down for five minutes. With --control the listener is not restarted.
"""

from harness import *

OLD = os.environ["TIDEWIRE_OLD"]
listeners = [Node("listener", listens=True, program=OLD).start() for _ in range(3)]
diallers = {it: [Node("dialler", it, program=OLD).start() for _ in range(8)] for it in listeners}
need(until(lambda: all(it.status()["peers"]["inbound"] == 8 for it in listeners), 60, 0.2))
time.sleep(6)
[it.stop() for it in listeners]
time.sleep(2)
lacking = {(listener, it.pay(make())) for listener in listeners for it in diallers[listener]}
time.sleep(319)
for it in listeners:
    (it.folder / "has-had-peers").touch()
    it.program = BINARY
    it.start(); time.sleep(.3)
CONTROL or ([it.stop() for it in listeners], time.sleep(1), [it.start() for it in listeners])
began, denials = time.time(), {}
while lacking and time.time() - began < 60:
    for listener, payment in list(lacking):
        status = listener.get(payment)
        if status == 200:
            lacking.remove((listener, payment))
        elif status == 404:
            denials.setdefault(payment, []).append(time.time() - began)
    time.sleep(0.1)
say(f"{len(denials)} of 24 were denied:", *(f"{it[0]:.1f}-{it[-1]:.1f} s" for it in denials.values()))
sys.exit(1 if denials else 0)
