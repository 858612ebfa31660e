"""W164: A listener that is run for a moment without `listen`, or by an earlier release, forgets its downtime, and then denies what its diallers hold.

Twelve networks side by side, as in W158. Each listener is stopped for 305 s, in which one of its two diallers accepts a payment. It is then
started for two seconds with `listen` left out, stopped cleanly, and started as it should be. In the control that short run has `listen`.
With --earlier PROGRAM the short run has `listen`, is of that release, and is killed.
"""

from harness import *

EARLIER = sys.argv[sys.argv.index("--earlier") + 1] if "--earlier" in sys.argv else None
listeners = [Node("listener", listens=True).start() for _ in range(12)]
plain = [Node("plain", it, "--no-discovery").start() for it in listeners]
holders = [Node("holder", it, "--no-discovery").start() for it in listeners]
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
time.sleep(12)
stoppers = [threading.Thread(target=it.stop) for it in listeners]
[it.start() for it in stoppers], [it.join() for it in stoppers]
payments = [it.pay(make()) for it in holders]
time.sleep(305)
denials, came = [], []


def watch(listener, other, payment):
    flags = listener.flags
    if EARLIER:
        listener.program = EARLIER
    elif not CONTROL:
        listener.flags = []
    listener.start()
    time.sleep(2)
    listener.kill() if EARLIER else listener.stop()
    listener.flags, listener.program = flags, BINARY
    listener.start()
    other.kill(), other.start()  # Else it is left to chance whether that one dials before the holder.
    began, times = time.time(), []
    while time.time() - began < 30 and (status := listener.get(payment)) != 200:
        times += [round(time.time() - began, 1)] * (status == 404)
        time.sleep(0.03)
    came.append(status == 200)
    denials.extend([(times[0], times[-1])] if times else [])


watchers = [threading.Thread(target=watch, args=it) for it in zip(listeners, plain, payments)]
[(it.start(), time.sleep(0.3)) for it in watchers], [it.join() for it in watchers]
need(sum(came) == len(listeners), "some payment never came")
say(f"{len(denials)} of {len(listeners)} listeners gave 404, from and until so long after their start: {denials}")
sys.exit(bool(denials))
