"""W121: ledger.py stays, without a word, with a node of 0.1.0 that is not ready and admits nothing, though its other node is ready.

That node's clock is set back by three hours. The case fails if the ledger lacks any of 100 payments 20 s after the last.
With --control the clock stays right. $TIDEWIRE_OLD is 0.1.0, and $LEDGER names another ledger.py. Run it from the repository's root.
"""

import os, sys, time

from harness import CONTROL, ROOT, Node, make, need, say, spawn, until

core = Node("core", listens=True).start()
old = Node("old", core, program=os.environ["TIDEWIRE_OLD"]).set_clock_error(0).start()
sound = Node("sound", core).start()
need(until(lambda: all(it.is_ready() for it in (core, old, sound))))
environment = {**os.environ, "TIDEWIRE_API": f"{old.api},{sound.api}"}
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env=environment, **files)
booked, paid = lambda: {line[:80] for line in open(ROOT / "booked")}, set()
core.pay(make())
need(until(booked), "the ledger did not begin")
old.set_clock_error(0 if CONTROL else -10_800_000)
for _ in range(100):
    paid.add(core.pay(make()))
    time.sleep(0.15)
until(lambda: paid <= booked(), 20, 1)
say(f"ready: old {old.is_ready()}, sound {sound.is_ready()}. Booked {len(paid & booked())} of 100. It said: {(ROOT / 'errors').read_text()!r}")
sys.exit(not paid <= booked())
