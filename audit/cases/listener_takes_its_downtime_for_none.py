"""W142: A listener whose machine has stayed up takes its downtime for none, and waits only 3 s for diallers that have backed off.

Sixteen networks side by side. Each listener has run for long enough to record the time, and is then stopped for 15 s, in which
a dialler that has pinned it accepts a payment. In the control that one has it as a seed, and so does not back off.
"""

from harness import *

flag = "--seed" if CONTROL else "--peer"
listeners = [Node("listener", listens=True).start() for _ in range(16)]
plain = [Node("plain", it).start() for it in listeners]
holders = [Node("holder", f"{flag}={it.address}").start() for it in listeners]
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
time.sleep(13)
stoppers = [threading.Thread(target=it.stop) for it in listeners]
[it.start() for it in stoppers], [it.join() for it in stoppers]
time.sleep(1)
payments = [it.pay(make()) for it in holders]
time.sleep(14)
denials = []


def watch(listener, payment):
    listener.start()
    began, times = time.time(), []
    while time.time() - began < 30 and (status := listener.get(payment)) != 200:
        times += [round(time.time() - began, 1)] * (status == 404)
        time.sleep(0.03)
    denials.extend([(times[0], times[-1])] if times else [])


watchers = [threading.Thread(target=watch, args=it) for it in zip(listeners, payments)]
[it.start() for it in watchers], [it.join() for it in watchers]
say(f"{len(denials)} of {len(listeners)} listeners gave 404, from and until so long after their start: {denials}")
sys.exit(bool(denials))
