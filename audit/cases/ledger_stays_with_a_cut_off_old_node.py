"""N60: Behind gateways that pass on only /v1/, ledger.py still never leaves a cut-off node of 0.1.0, and says nothing.

Unlike in N60's case the node is not restarted, so its pages do not say `partial`. Its /v1/status does say that it has no peer. `watch` runs beside the ledger.
With --503 it is N60's own case, but the gateways refuse other paths with 503, as HAProxy does where no backend matches.
With --control the gateways pass /readyz on. $TIDEWIRE_OLD is the program of 0.1.0. Run it from the repository's root.
"""

from harness import *

OLD, is_cut, REFUSAL = os.environ["TIDEWIRE_OLD"], False, 503 if "--503" in sys.argv else 403
core = Node("core", "--no-discovery", listens=True, program=OLD).start()
line = Proxy(lambda: None if is_cut else core.address)
one, two = Node("one", line, "--no-discovery", program=OLD).start(), Node("two", core, program=OLD).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
gateways = [Gateway(it, lambda line: not CONTROL and " /v1/" not in line and (REFUSAL, b"No")) for it in (one, two)]
is_cut = True
line.close() if REFUSAL == 403 else (one.kill(), one.start())
environment = {**os.environ, "TIDEWIRE_API": ",".join(it.api for it in gateways)}
for name, command in [("ledger.py", [sys.executable, "examples/ledger.py", ROOT / "books"]), ("watch", [BINARY, "watch"])]:
    spawn(*command, env=environment, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.errors", "w"))
given, paid = lambda name: {line[:80] for line in open(ROOT / name)}, {time.sleep(0.15) or core.pay(make()) for _ in range(100)}
until(lambda: paid <= given("ledger.py") & given("watch"), 30, 1)
say("the cut-off node's status:", {name: value for name, value in one.status().items() if name in ("ready", "not_ready", "caught_up", "peers")})
for name in ("ledger.py", "watch"):
    say(f"{name} has {len(paid & given(name))} of 100. It said: {(ROOT / f'{name}.errors').read_text()[-200:]!r}")
sys.exit(not paid <= given("ledger.py"))
