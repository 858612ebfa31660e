"""N71: N61 is cured only for a balancer that takes its nodes in strict turn for the ledger alone. At one that picks at random, it still stands still.

Three linked, ready nodes, two of them of an earlier release, hold 80,000 payments. No fault. This is N61's own case but for the choice of node and the size.
With --control all are of this release. $TIDEWIRE_OLD is the program of 0.1.0 or of 9969ad98. Run it from the repository's root, or set $LEDGER.
"""

import random

from harness import *

seed = Node("seed", listens=True).start()
for _ in range(2):
    Node("node", seed, program=BINARY if CONTROL else os.environ["TIDEWIRE_OLD"]).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
paid = {id_of(it) for _ in range(80) for it in seed.accept([make(size=100) for _ in range(1000)])}
need(until(lambda: all(it.status()["transactions"] == len(paid) for it in NODES)))
asked = itertools.count()


def choose():
    next(asked), balancer.sockets.clear()
    return random.choice(NODES).api


balancer = Proxy(choose)
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
environment = {**os.environ, "TIDEWIRE_API": balancer.address}
ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env=environment, **files)
booked = lambda: {line[:80] for line in open(ROOT / "booked")}
for _ in range(3):
    if is_whole := until(lambda: paid <= booked(), 15, 1):
        break
    say(f"{len(booked())} of {len(paid)} are booked")
say(f"whole: {is_whole}, after {next(asked)} requests. Exit status: {ledger.poll()}. It said: {(ROOT / 'errors').read_text()[-200:]!r}")
sys.exit(not is_whole)
