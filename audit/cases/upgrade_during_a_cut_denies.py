"""W172: A listener of an earlier release that has been cut off for minutes, and is then upgraded, waits only 3 s for its diallers, and denies what they hold.

Twelve networks side by side. The way to each listener ($TIDEWIRE_OLD) is closed for 305 s, in which a dialler accepts a payment. The listener is then upgraded as the runbook says,
and the way is opened. In the control it has been of this release all along, and is restarted in the same way.
"""

from harness import *

program, is_open = BINARY if CONTROL else os.environ["TIDEWIRE_OLD"], {}
listeners = [Node("listener", "--no-discovery", listens=True, program=program).start() for _ in range(12)]
ways = [Proxy(lambda it=it: it.address if is_open.get(it, True) else None) for it in listeners]
plain = [Node("plain", it, "--no-discovery").start() for it in ways]
holders = [Node("holder", it, "--no-discovery").start() for it in ways]
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
time.sleep(12)
is_open.update({it: False for it in listeners}), [it.close() for it in ways]
payments = [it.pay(make()) for it in holders]
time.sleep(305)
denials, came = [], []


def watch(listener, other, payment):
    listener.stop()
    (listener.folder / "has-had-peers").touch()
    listener.program = BINARY
    listener.start()
    is_open[listener] = True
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
