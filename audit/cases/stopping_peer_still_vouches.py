"""W190: a node that is stopping admits nothing more, and says `not_ready` itself. But it goes on vouching, so its peers deny.

Relay dials Holder and Other, and Behind dials Relay. Other is paused, so that Relay's stop takes its 4 s.
Holder accepts a payment just after Relay's SIGTERM. Behind stays ready and denies it, also when all that
are running have held or been sent it for over 3 s. So does Newcomer, which is started only after the OK.
With --control, Relay is not stopped.
"""

import signal
import sys
import time

from harness import CONTROL, NODES, Node, make, need, say, until

holder = Node("holder", "--no-discovery", listens=True).start()
other = Node("other", "--no-discovery", holder, listens=True).start()
relay = Node("relay", "--no-discovery", holder, other, listens=True).start()
behind = Node("behind", "--no-discovery", relay).start()
need(until(lambda: all(node.is_ready() for node in NODES)), "they are not ready")
relay.pay(make())
time.sleep(4)

other.process.send_signal(signal.SIGSTOP)
if not CONTROL:
    relay.process.send_signal(signal.SIGTERM)
time.sleep(0.1)
payment, accepted_at = holder.pay(make()), time.time()
time.sleep(0.3)
newcomer = Node("newcomer", "--no-discovery", relay).start()

denials = {relay: [], behind: [], newcomer: []}
while (age := time.time() - accepted_at) < 6:
    for node, ages in denials.items():
        if node.get(payment) == 404 and node.is_ready():
            ages.append(round(age, 1))
    time.sleep(0.05)
for node, ages in denials.items():
    say(f"{node.folder.name}: ready and 404 {len(ages)} times", f"from {ages[0]} to {ages[-1]} s after the OK" if ages else "")
sys.exit(1 if denials[newcomer] or any(age > 3 for age in denials[behind]) else 0)
