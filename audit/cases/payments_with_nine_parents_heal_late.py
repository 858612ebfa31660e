"""N1362: Two nodes are parted for 90 s, while one takes 7,000 payments a second of 400 bytes. Each names the nine before it as parents.

The other must have all of those within 30 s of the heal, and the load goes on. Both have processor time to spare.
With --control the payments have no parents. A number as an argument is another count of parents.
"""

import hashlib
import os
import struct
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, need, now, say, until

RATE, CUT_S, SIZE = 7000, 90, 400
PARENTS = 0 if CONTROL else next((int(it) for it in sys.argv[1:] if it.isdigit()), 9)


def pay() -> None:
    began = time.time()
    parents: list[bytes] = []
    while True:
        batch = []
        for _ in range(RATE // 20):
            head = struct.pack(">BQB", 1, now(), len(parents)) + b"".join(parents)
            batch.append(head + os.urandom(max(16, SIZE - len(head))))
            parents = [batch[-1][1:9] + hashlib.sha256(batch[-1]).digest(), *parents][:PARENTS]
        while set(gateway.batch(batch)) != {"accepted"}:
            time.sleep(0.05)
        accepted[0] += len(batch)
        time.sleep(max(0, began + accepted[0] / RATE - time.time()))


listener, is_cut, accepted = Node("listener", "--no-discovery", listens=True).start(), False, [0]
line = Proxy(lambda: None if is_cut else listener.address)
gateway = Node("gateway", "--no-discovery", line).start()
need(until(lambda: gateway.is_ready() and listener.is_ready()))
threading.Thread(target=pay, daemon=True).start()
time.sleep(5)
is_cut = True
line.close()
time.sleep(CUT_S)
need(accepted[0] > 0.95 * RATE * (CUT_S + 5), "the load was not kept up")
is_cut = False
need(until(lambda: bool(listener.status()["links"]), 30), "the nodes did not link again")

healed_at, backlog, cpu_s = time.time(), accepted[0], listener.cpu_seconds()
has_come = until(lambda: listener.status().get("transactions", 0) >= accepted[0] - 3 * RATE, 100, 0.25)
took = time.time() - healed_at
metrics = dict(it.split() for it in listener.ask("/metrics")[1].decode().splitlines() if len(it.split()) == 2)
say(f"{PARENTS} parents, and a backlog of {backlog}: {'caught up' if has_come else 'still behind'} {took:.0f} s after the link was back")
say(f"the listener used {listener.cpu_seconds() - cpu_s:.0f} s of processor time, and {listener.memory_mb('VmHWM')} MB")
say("it made", metrics["tidewire_orphaned_transactions_total"], "orphans, and dropped", metrics["tidewire_dropped_orphans_total"])
sys.exit(took > 30)
