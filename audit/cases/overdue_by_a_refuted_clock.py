"""W138: A node whose clock jumps 3 h ahead, and which knows that its peers refute that, tells followers that are up to date that they are `overdue`.

`watch` then reports that payments may have expired unread, though it is seconds behind. With --control the clock stays right. Run it from the repository's root.
"""

from harness import *

core = Node("core", Node("seed", listens=True).start(), listens=True).start()
one, two = Node("one", core).set_clock_error(0).start(), Node("two", core).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
environment, paid = {**os.environ, "TIDEWIRE_API": f"{one.api},{two.api}"}, set()
for name, command in (("watch", [BINARY, "watch", "--quiet"]), ("ledger", [sys.executable, "examples/ledger.py", ROOT / "books"])):
    spawn(*command, env=environment, stdout=open(ROOT / name, "w"), stderr=open(ROOT / "errors", "a"))
for number in range(100):
    if number == 30 and not CONTROL:
        one.set_clock_error(10_800_000)
    paid.add(core.pay(make()))
    time.sleep(0.2)
need(until(lambda: all(paid <= {line[:80] for line in open(ROOT / name)} for name in ("watch", "ledger"))), "a follower lacks some")
alarms = [line for line in open(ROOT / "errors") if "over a ttl behind" in line]
say("both have all 100, and said:", alarms)
sys.exit(bool(alarms))
