"""W143: A listener counts a dialler as gone only for its own downtime, though their link ended up to a minute earlier.

Eight networks side by side. The holder's link is cut 25 s before the listener is killed, which is then down for 285 s. By then
the holder dials 5 to 15 s apart, and the listener waits 3 s. In the control the listener is killed at once, and is down for 310 s.
"""

from harness import *

is_open = [True]
listeners = [Node("listener", listens=True).start() for _ in range(8)]
plain = [Node("plain", it, "--no-discovery").start() for it in listeners]
doors = [Proxy(lambda it=it: it.address if is_open[0] else None) for it in listeners]
holders = [Node("holder", it, "--no-discovery").start() for it in doors]
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
time.sleep(3)
is_open[0], cut_at = False, time.time()
[it.close() for it in doors]
time.sleep(0 if CONTROL else 25)
[it.kill() for it in listeners]
is_open[0] = True
payments = [it.pay(make()) for it in holders]
time.sleep(cut_at + 310 - time.time())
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
