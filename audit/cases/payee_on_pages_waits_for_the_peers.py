"""T188: A payee that follows its key by pages hears nothing while the node checks an empty page with its peers.

Each of 20 payees always has a request open, with `wait=2s`. One of the node's two peers is paused for 6 s, and each payee is paid
once, at the node that it waits at. The control pauses nothing. It fails if any is told over a second after the admission.
"""

import os
import random
import signal
import sys
import threading
import time

from harness import CONTROL, NODES, need, now, until
from keyed import keyed_node, payment

first = keyed_node("first", listens=True).start()
second = keyed_node("second", first, listens=True).start()
gateway = keyed_node("gateway", first, second).start()
need(until(lambda: all(node.is_ready() for node in NODES) and gateway.status()["peers"]["outbound"] == 2))
keys = [os.urandom(32) for _ in range(20)]
delays: list[int] = []
start = gateway.json("/v1/admissions/page?from=now")["next"]


def follow(key: bytes) -> None:
    cursor = start
    time.sleep(random.uniform(0, 2))
    while True:
        page = gateway.json(f"/v1/admissions/page?key={key.hex()}&after={cursor}&wait=2s")
        if page.get("admissions"):
            return delays.append(now() - page["admissions"][0]["admitted_at_ms"])
        cursor = page.get("next", cursor)


for key in keys:
    threading.Thread(target=follow, args=[key], daemon=True).start()
time.sleep(3)
if not CONTROL:
    first.process.send_signal(signal.SIGSTOP)
for key in keys:
    gateway.pay(payment(key))
    time.sleep(0.15)
time.sleep(3)
first.process.send_signal(signal.SIGCONT)
need(until(lambda: len(delays) == len(keys)))
print(
    f"{sum(delay > 100 for delay in delays)} of {len(keys)} payees were told over 100 ms after the admission, the last after {max(delays)} ms"
)
sys.exit(max(delays) > 1000)
