"""N71: N61 again: behind a balancer of two nodes, one of them upgraded, a ledger that is over a page behind reads the same two pages for ever.

The ledger follows the old node while the other is away for its upgrade. It is paused for a moment, in which 5,000 payments come, and the
balancer takes the two in turn again. With --control both are of this release. $TIDEWIRE_OLD is the program of 0.1.0 or of 9969ad98.
Run it from the repository's root, or set $LEDGER.
"""

from harness import *

old = Node("old", listens=True, program=BINARY if CONTROL else os.environ["TIDEWIRE_OLD"]).start()
new = Node("new", old, listens=True).start()
need(until(lambda: old.is_ready() and new.is_ready()))
turns, asked = itertools.cycle([old]), itertools.count()


def choose():
    next(asked), balancer.sockets.clear()
    return next(turns).api


def pay(count):
    paid.update(id_of(it) for it in old.accept([make(size=100) for _ in range(count)]))


balancer, paid = Proxy(choose), set()
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
environment = {**os.environ, "TIDEWIRE_API": balancer.address}
ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env=environment, **files)
booked = lambda: {line[:80] for line in open(ROOT / "booked")}
for _ in range(8):
    pay(10), time.sleep(1)
need(paid <= booked(), "the ledger is not following")
ledger.send_signal(signal.SIGSTOP)
pay(10), time.sleep(0.5), pay(5000)
need(until(lambda: new.status()["transactions"] == len(paid)))
turns = itertools.cycle([new, old])
ledger.send_signal(signal.SIGCONT)
for _ in range(3):
    if is_whole := until(lambda: paid <= booked(), 15, 1):
        break
    say(f"{len(booked())} of {len(paid)} are booked")
say(f"whole: {is_whole}, after {next(asked)} requests. Exit status: {ledger.poll()}. It said: {(ROOT / 'errors').read_text()[-200:]!r}")
sys.exit(not is_whole)
