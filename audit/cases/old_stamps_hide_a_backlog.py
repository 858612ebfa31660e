"""N9: One stranger at one listener keeps a healed node's accepted payments from the whole network.

It answers that listener's pulls with 400 transactions a second, of 16 B each, stamped anywhere in the last two
hours. A node that was cut off then comes back with 45 payments, stamped 2 s apart. They must be everywhere within 30
s.

With --control the stranger sends nothing. It fails if some listener lacks a payment 30 s after the heal.
"""

import random
import sys
import threading
import time

from harness import CONTROL, Node, make, now, say, until
from peer import PULL, Peer

Node.timeout_s = 120

RATE = 400
listeners = [Node("node", listens=True).start()]
listeners += [Node("node", *listeners, listens=True).start() for _ in range(7)]
assert until(lambda: all(it.is_ready() and it.status()["peers"]["outbound"] == 7 for it in listeners), 60)
stranger = Peer(listeners[0], wants=[PULL])


def trickle():
    began, sent = time.time(), 0
    while not CONTROL:
        due = int((time.time() - began) * RATE) - sent
        sent += due
        stranger.deliver(
            [make(created=now() - random.randrange(10_000, 6_900_000), payload=6) for _ in range(due)],
            now() // 64 - 110_000,
        )
        time.sleep(0.05)


def load():
    while True:
        random.choice(listeners).submit(make(payload=390))
        time.sleep(0.02)


for work in trickle, load:
    threading.Thread(target=work, daemon=True).start()
time.sleep(20)

origin = Node("node").start()
payments = [make(created=now() - 100_000 + 2000 * at, payload=390) for at in range(45)]
assert origin.batch(payments) == ["accepted"] * 45
origin.process.kill(), origin.process.wait()
origin.launch(*listeners)
healed_at, late = time.time(), {}
for mark in 10, 30, 60, 120:
    time.sleep(max(0, healed_at + mark - time.time()))
    holders = [sum(it.holds(tx) for it in listeners) for tx in payments]
    late[mark] = sum(it < len(listeners) for it in holders)
    answers = [it.get(tx) for it in listeners for tx in payments]
    say(
        f"after {mark} s, {late[mark]} of 45 are not at every listener, and {holders.count(0)} at none;",
        f"{answers.count(404)} of {len(answers)} look-ups get 404; {sum(it.is_ready() for it in listeners)} listeners are ready;",
        f"the origin has {origin.status()['peers']['outbound']} links",
    )
    if not late[mark]:
        break
sys.exit(late.get(30, 0) > 0)
