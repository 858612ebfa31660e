"""What checking payments costs a real node, by its own metric, for each program in turn.

    PYTHONPATH=audit/cases:clients/python/src python3 benchmarks/sponsor/checking.py PROGRAM...

The payments have 400 bytes and 100,000 payers. They come in batches of 1,000 from four senders, and then singly from one.
"""

import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Node, framed, need, now
from sponsoring import OWNER, Sponsor
from tidewire import Signer

FLAGS = ["--owner", OWNER, "--max-clock-error", "30m"]


def checked(node: Node) -> tuple[float, float]:
    text = node.ask("/metrics")[1].decode()
    seconds, count = (
        re.findall(rf"^tidewire_validator_{it}_total (.*)", text, re.MULTILINE) for it in ("seconds", "transactions")
    )
    return float(seconds[0]), float(count[0])


def measure(program: str) -> None:
    node = Node("node", *FLAGS, program=program).start()
    began, spent = time.monotonic(), node.cpu_seconds()
    with ThreadPoolExecutor(4) as pool:
        accepted = sum(it[1].count(b'"accepted"') for it in pool.map(lambda it: node.ask("/v1/batches", it), batches))
    rate, whole, (seconds, count) = accepted / (time.monotonic() - began), node.cpu_seconds() - spent, checked(node)
    for payment in payments[:1000]:
        node.pay(payment)
    singly = (checked(node)[0] - seconds) / 1000
    figures = f"{1e6 * seconds / count:.1f} µs in the rule, {1e6 * whole / count:.1f} in all, {rate:,.0f} a second"
    print(f"{program}: {accepted} accepted, {figures}; singly {1e6 * singly:.0f} µs in the rule", flush=True)
    node.kill()


clock = Node("clock", *FLAGS).start()
sponsor, payments = Sponsor("bank", rate="16MB").start(clock.api), list[bytes]()
time.sleep(2.2)
while len(payments) < 101_000:
    drafts = [Signer(os.urandom(32), owner=OWNER).draft(os.urandom(118), [], now()) for _ in range(500)]
    payments += sponsor.endorse(drafts)
need(len(payments) == 101_000, "some were not endorsed")
batches = [framed(payments[at : at + 1000]) for at in range(1000, len(payments), 1000)]
for program in sys.argv[1:] * 3:
    measure(program)
