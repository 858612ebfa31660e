"""N16: A new node whose clock is 19 s behind never catches up on long chains from a peer whose pool is nearly full.

100 wallets each spend their own last payment, 1,000 a second of 4 kB. That fills over four fifths of the peer's pool,
so it keeps nothing that has expired. With --control the newcomer's clock is right.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, need

Node.timeout_s = 30

BEHIND_MS, SIZE = 0 if CONTROL else 19_000, 4000
flags = ["--ttl", "40s", "--max-clock-error", "20s", "--no-discovery"]
old = Node("old", *flags, "--max-pool-size", "288MiB", listens=True).start()
tips, newest, is_over = [None] * 100, [], threading.Event()


def load():
    began = time.time()
    for step in range(3000):
        batch = [make([tip] if tip else [], SIZE) for tip in tips]
        for at, code in enumerate(old.batch(batch)):
            if code == "accepted":
                tips[at] = batch[at]
                newest[:] = [batch[at]]
        if is_over.wait(max(0, began + (step + 1) / 10 - time.time())):
            return


loader = threading.Thread(target=load, daemon=True)
loader.start()
time.sleep(75)
new, is_caught_up = Node("new", *flags).set_clock_error(-BEHIND_MS).start(old), False
for second in range(10, 121, 10):
    time.sleep(5)
    payment = newest[0]
    time.sleep(5)
    print(
        f"{second} s: it holds {new.status()['transactions']} of {old.status()['transactions']}, "
        f"ready: {new.is_ready()}, a payment of 5 s ago: {new.get(payment)}",
        flush=True,
    )
    need(loader.is_alive(), "the load has ended")
    if is_caught_up := new.is_ready() and new.get(payment) == 200:
        break
is_over.set()
loader.join()
sys.exit(0 if is_caught_up else 1)
