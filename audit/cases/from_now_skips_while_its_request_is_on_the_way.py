"""W131: `--from now` silently skips what is paid while its request is on the way, though it is told how long it has taken.

One sound node. Each request takes $DELAY_S (2) s to reach it, as through a busy gateway or a bad line. Payments begin 0.5 s after the follower, 10 a second.
With --watch it is `watch`, else ledger.py ($LEDGER is another). In the control nothing is delayed. Run it from the repository's root.
"""

from harness import *

DELAY_S, is_watch = 0 if CONTROL else float(os.environ.get("DELAY_S", 2)), "--watch" in sys.argv
node = Node("node").start()
need(until(node.is_ready))
gateway = Gateway(node, lambda line: time.sleep(DELAY_S))
ledger = [sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books"]
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
follower = spawn(*([BINARY, "watch"] if is_watch else ledger), "--from", "now", env={**os.environ, "TIDEWIRE_API": gateway.api}, **files)
time.sleep(0.5)
paid = [time.sleep(0.1) or node.pay(make()) for _ in range(100)]
lacking = lambda: [at for text in [(ROOT / "booked").read_text()] for at, it in enumerate(paid) if it not in text]
until(lambda: not lacking(), 20, 1)
say(f"{len(lacking())} of {len(paid)} were never given: {lacking()[:1]} to {lacking()[-1:]}. Exit status: {follower.poll()}. It said: {(ROOT / 'errors').read_text()[-250:]!r}")
sys.exit(bool(lacking()))
