"""N60: Since H63's fix, behind gateways that pass on only /v1/, ledger.py never leaves a node of 0.1.0 whose pages say `partial` for one whose pages do not.

The followed node is cut off from its seed and restarts, before the ledger's next run. With --control the gateways pass /readyz on.
$TIDEWIRE_OLD is the program of 0.1.0, and $LEDGER another ledger.py. Run it from the repository's root.
"""

from harness import *

OLD, is_cut = os.environ["TIDEWIRE_OLD"], False
core = Node("core", "--no-discovery", listens=True, program=OLD).start()
line = Proxy(lambda: None if is_cut else core.address)
one, two = Node("one", line, "--no-discovery", program=OLD).start(), Node("two", core, program=OLD).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
gateways = [Gateway(it, lambda line: not CONTROL and " /v1/" not in line and (403, b"Forbidden")) for it in (one, two)]
is_cut = True
one.kill(), one.start()
environment = {**os.environ, "TIDEWIRE_API": ",".join(it.api for it in gateways)}
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env=environment, **files)
booked, paid = lambda: {line[:80] for line in open(ROOT / "booked")}, set()
for _ in range(100):
    paid.add(core.pay(make()))
    time.sleep(0.15)
until(lambda: paid <= booked(), 30, 1)
say("partial:", [it.json("/v1/admissions/page?from=now")["partial"] for it in (one, two)])
say(f"Booked {len(paid & booked())} of 100. Exit status: {ledger.poll()}. It said: {(ROOT / 'errors').read_text()[-250:]!r}")
sys.exit(not paid <= booked())
