"""H68: Since W131's fix, `ledger.py --from now` ends with 1 behind a gateway that passes on the feeds but keeps /v1/status private. It worked there before.

With --watch it is `watch`, and the gateway takes 0.15 s. With --control the gateway passes /v1/status on. $LEDGER is another ledger.py. Run it from the repository's root.
"""

from harness import *

node, is_watch = Node("node").start(), "--watch" in sys.argv
need(until(node.is_ready))
gateway = Gateway(node, lambda line: time.sleep(0.15 * is_watch) or not CONTROL and "/v1/status" in line and (403, b"Forbidden"))
ledger = [sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books"]
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
follower = spawn(*([BINARY, "watch"] if is_watch else ledger), "--from", "now", env={**os.environ, "TIDEWIRE_API": gateway.api}, **files)
time.sleep(2)
paid = node.pay(make())
is_booked = until(lambda: paid in (ROOT / "booked").read_text(), 10)
say(f"Given: {is_booked}. Exit status: {follower.poll()}. It said: {(ROOT / 'errors').read_text()[-250:]!r}")
sys.exit(not is_booked)
