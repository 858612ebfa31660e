"""W158: A listener that runs for under half a second forgets how long it had been down, and then denies what its backed-off diallers hold.

Twelve networks side by side. Each listener is stopped for 305 s, in which one of its two diallers accepts a payment. It is then
started, stopped again as soon as it answers /healthz, and started for good. With --kill that first run is killed after 0.3 s.
With --pin the holder has pinned it, and the downtime is 40 s, which shows it only now and then. In the control there is no false start.
"""

from harness import *

SEED, KILL = "--pin" not in sys.argv, "--kill" in sys.argv
listeners = [Node("listener", listens=True).start() for _ in range(12)]
plain = [Node("plain", it, "--no-discovery").start() for it in listeners]
holders = [Node("holder", it if SEED else f"--peer={it.address}", "--no-discovery").start() for it in listeners]
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
time.sleep(12)
stoppers = [threading.Thread(target=it.stop) for it in listeners]
[it.start() for it in stoppers], [it.join() for it in stoppers]
payments = [it.pay(make()) for it in holders]
time.sleep(305 if SEED else 40)
denials, came = [], []


def watch(listener, other, payment):
    if not CONTROL:
        listener.start()
        time.sleep(0.3 * KILL)
        listener.kill() if KILL else listener.stop()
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
