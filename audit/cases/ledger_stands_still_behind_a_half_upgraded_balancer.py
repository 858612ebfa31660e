"""N61: W89 again during a rolling upgrade: behind a load balancer that still has nodes of 0.1.0, ledger.py gets no further than its first pages, and says nothing.

Three linked, ready nodes ($OLD of them, by default two, of 0.1.0) hold 30,000 payments, and the balancer takes them in turn. No fault.
With --control all are of this release. $TIDEWIRE_OLD is the program of 0.1.0. Run it from the repository's root.
"""

from harness import *

programs = [os.environ["TIDEWIRE_OLD"] if it < int(os.environ.get("OLD", 2)) and not CONTROL else BINARY for it in range(3)]
seed = Node("seed", listens=True, program=programs[2]).start()
for program in programs[:2]:
    Node("node", seed, program=program).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
paid = {id_of(it) for _ in range(30) for it in seed.accept([make(size=100) for _ in range(1000)])}
need(until(lambda: all(it.status()["transactions"] == len(paid) for it in NODES)))
turns, asked = itertools.cycle(NODES), itertools.count()


def choose():
    next(asked), balancer.sockets.clear()
    return next(turns).api


balancer = Proxy(choose)
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env={**os.environ, "TIDEWIRE_API": balancer.address}, **files)
booked = lambda: {line[:80] for line in open(ROOT / "booked")}
for _ in range(3):
    if is_whole := until(lambda: paid <= booked(), 15, 1):
        break
    say(f"{len(booked())} of {len(paid)} are booked")
say(f"whole: {is_whole}, after {next(asked)} requests. Exit status: {ledger.poll()}. It said: {(ROOT / 'errors').read_text()[-200:]!r}")
sys.exit(not is_whole)
