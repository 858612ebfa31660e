"""N2: A new or wiped node never catches up once chains of payments are older than the ttl. Its clock is 3 s behind.

100 wallets each spend their own last payment, 7,000 a second in all. The oldest payments that the newcomer pulls
wait for parents that are about to expire, and which it therefore does not pull. All the rest descend from those, so
they overflow the orphans' room, and are dropped and pulled again. When the parents have expired, what it kept is
about to expire too. With --control the newcomer joins before anything has expired.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, need

Node.timeout_s = 30

BEHIND_MS, SIZE = 3000, 400
flags = ["--ttl", "30s", "--max-clock-error", "5s", "--no-discovery"]
old, tips, newest, is_over = Node("old", *flags, listens=True).start(), [None] * 100, [], threading.Event()


def load():
    began = time.time()
    for step in range(1200):
        batch = []
        for at in range(700):
            tips[at % 100] = make([tips[at % 100]] if tips[at % 100] else [], SIZE)
            batch.append(tips[at % 100])
        newest[:] = old.accept(batch)[-1:]
        if is_over.wait(max(0, began + (step + 1) / 10 - time.time())):
            return


loader = threading.Thread(target=load, daemon=True)
loader.start()
time.sleep(20 if CONTROL else 40)
new, is_caught_up = Node("new", *flags).set_clock_error(-BEHIND_MS).start(old), False
for second in range(10, 71, 10):
    time.sleep(5)
    payment = newest[0]
    time.sleep(5)
    status = new.status()
    received = sum(link["received_bytes"] for link in status["links"])
    print(
        f"{second} s: it holds {status['transactions']} of {old.status()['transactions']}, has received {received >> 20} MiB, "
        f"ready: {new.is_ready()}, a payment of 5 s ago: {new.get(payment)}",
        flush=True,
    )
    need(loader.is_alive(), "the load has ended")
    if is_caught_up := new.is_ready() and new.get(payment) == 200:
        break
is_over.set()
loader.join()
sys.exit(0 if is_caught_up else 1)
