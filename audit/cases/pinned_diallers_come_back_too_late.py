"""W140: A restarted listener waits 3 s for its diallers, but one that has *pinned* it dials up to 6 s apart.

Sixteen networks side by side, since it depends on when the next dial is due. Each has a listener, a dialler with `--seed`, and one
with `--peer`. The listener is down for 15 s, in which the last accepts a payment. In the control that has `--seed` too.
"""

from harness import *

flag = "--seed" if CONTROL else "--peer"
listeners = [Node("listener", listens=True).start() for _ in range(16)]
plain = [Node("plain", it).start() for it in listeners]
holders = [Node("holder", f"{flag}={it.address}").start() for it in listeners]
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
time.sleep(3)
for it in listeners:
    it.kill()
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
