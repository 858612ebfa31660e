"""W128: A node that has not caught up answers `clock` to a repeat whose stamp is too new for it, though no clock is out by more than is allowed.

Default settings. The wallet's clock is 100 s ahead, and the second node's 40 s behind. The control mirrors both errors.
"""

from harness import *

sign = -1 if CONTROL else 1
a = Node("a", listens=True).start()
is_open = [True]
door = Proxy(lambda: a.address if is_open[0] else None)
b = Node("b", door, "--no-discovery").set_clock_error(-40_000 * sign).start()
need(until(lambda: a.is_ready() and b.is_ready()))
is_open[0] = False
door.close()
payment = make(created=now() + 100_000 * sign)
a.pay(payment)
time.sleep(11)
status = b.status()
need(not status["caught_up"] and b.get(payment) == 503, "the node is to know that it may lack the payment")
code = b.submit(payment)
say(f"cut off for 11 s: caught_up={status['caught_up']}, GET gives 503, and the repeat gives `{code}`")
is_open[0] = True
need(until(lambda: b.holds(payment), 10))
say(f"after the heal the same repeat gives `{b.submit(payment)}`")
sys.exit(code == "clock")
