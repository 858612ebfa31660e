"""W5: A wiped node that knows that it is catching up still vouches for another. That one says `ready` and 404 with most
of the pool missing.

holder <- gateway <- inner. The gateway and the node behind it are wiped together. The holder's line is thin, and it
stalls for 6 s. With --control it does not stall.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, until

Node.timeout_s = 30

holder = Node("holder", "--no-discovery", "--max-upload", "500KB", listens=True).start()
payments = []
for _ in range(20):
    payments += holder.accept([make() for _ in range(1000)])
    time.sleep(0.1)
time.sleep(12)
gateway = Node("gateway", "--no-discovery", listens=True).start(holder)
inner = Node("inner", "--no-discovery").start(gateway)
need(until(lambda: gateway.status()["transactions"] > 0, 10), "the gateway gets nothing")
holder.process.send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
is_ready = until(inner.is_ready, 6)
print(f"gateway: {gateway.status()['not_ready']}")
print(
    f"inner: ready {is_ready}, holds {inner.status()['transactions']} of 20000, the last payment {inner.get(payments[-1])}"
)
holder.process.send_signal(signal.SIGCONT)
time.sleep(5)
get = inner.get(payments[-1])
print(f"5 s after the stall: {inner.status()['not_ready']}, and the last payment {get}")
sys.exit(1 if is_ready or get == 404 else 0)
