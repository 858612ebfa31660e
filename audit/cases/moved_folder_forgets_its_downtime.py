"""W172: A listener whose folder has been moved forgets its downtime in a short run without `listen`.

Twelve networks side by side. Each listener is stopped for 305 s, in which one of its two diallers accepts a payment. Its folder is moved with `cp -a`, as to a new disk,
tried out for two seconds without `listen`, and started as it should be. In the control it is not moved.
"""

from harness import *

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
    if not CONTROL:
        old = listener.folder.rename(f"{listener.folder}.old")
        run(f"cp -a {old} {listener.folder}")
    flags, listener.flags = listener.flags, []
    listener.start()
    time.sleep(2)
    listener.stop()
    listener.flags = flags
    listener.start()
    other.kill(), other.start()  # Else it is left to chance whether that one dials before the holder.
    began, times = time.time(), []
    while time.time() - began < 60 and (status := listener.get(payment)) != 200:
        times += [round(time.time() - began, 1)] * (status == 404)
        time.sleep(0.03)
    came.append(status == 200)
    denials.extend([(times[0], times[-1])] if times else [])


watchers = [threading.Thread(target=watch, args=it) for it in zip(listeners, plain, payments)]
[(it.start(), time.sleep(0.3)) for it in watchers], [it.join() for it in watchers]
need(sum(came) == len(listeners), "some payment never came")
say(f"{len(denials)} of {len(listeners)} listeners gave 404, from and until so long after their start: {denials}")
sys.exit(bool(denials))
