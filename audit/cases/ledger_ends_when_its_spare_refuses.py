"""H64: ledger.py ends with status 1 when a spare that it merely looks at refuses it, though the node that it follows serves it (H63 in another form).

No gateway. The spare's token is replaced (SIGHUP), as when a rotation has reached one node. Then the followed node's only
peer restarts, so that its pages say `partial` for a moment. With --control the token stays. Run it from the repository's root.
With --429 the tokens stay and nothing restarts, but the first node's gateway answers one request with 429, as a rate limiter does.
"""

from harness import *

IS_LIMITED, refusals = "--429" in sys.argv, []
for name in ("one", "two", "ledger"):
    (ROOT / name).write_text("a" * 64)
core = Node("core", listens=True).start()
one, two = (Node(name, core, "--api-token-file", ROOT / name).start() for name in ("one", "two"))
need(until(lambda: all(it.is_ready() for it in NODES)))
first = Gateway(one, lambda _: refusals and refusals.pop()) if IS_LIMITED else one
environment = {**os.environ, "TIDEWIRE_API": f"{first.api},{two.api}", "TIDEWIRE_API_TOKEN_FILE": str(ROOT / "ledger")}
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env=environment, **files)
is_booked = lambda id, seconds: until(lambda: id in (ROOT / "booked").read_text(), seconds)
need(is_booked(core.pay(make()), 10), "the ledger did not begin")
if IS_LIMITED:
    refusals += [] if CONTROL else [(429, b"Too Many Requests")]
    time.sleep(7)
else:
    if not CONTROL:
        (ROOT / "two").write_text("b" * 64)
        two.process.send_signal(signal.SIGHUP)
    core.kill()
    time.sleep(7)
    core.start()
need(until(lambda: all(it.is_ready() for it in NODES), 60))
result = is_booked(core.pay(make()), 10)
say(f"the next payment is booked: {result}. Exit status: {ledger.poll()}. It said: {(ROOT / 'errors').read_text()[-250:]!r}")
sys.exit(not result)
