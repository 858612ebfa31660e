"""W148: Since W131's fix, `--from now` behind a load balancer takes the time of one node to another. If the first is ahead, what is paid meanwhile is never given, and nothing is said.

Two linked, ready nodes; the clock of one is $AHEAD_S (10) s ahead, which the network allows. No fault. The payments begin 2 s after the follower.
For ledger.py the balancer's requests go to: the one that is ahead, then $WEIGHT (3) times to the other, and so round (with 3, that is one random draw in 16).
With --watch it is `watch`, each request takes 0.15 s, and the two nodes take turns. With --control all clocks are right.
$LEDGER is another ledger.py. Run it from the repository's root.
"""

from harness import *

AHEAD_S, is_watch = int(os.environ.get("AHEAD_S", 10)), "--watch" in sys.argv
core = Node("core", listens=True).start()
ahead = Node("ahead", core).set_clock_error(0 if CONTROL else 1000 * AHEAD_S).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(3)
turns = itertools.cycle([core, ahead] if is_watch else [ahead] + [core] * int(os.environ.get("WEIGHT", 3)))


class Balanced:
    connect = staticmethod(lambda timeout: next(turns).connect(timeout))


balancer = Gateway(Balanced, lambda line: time.sleep(0.15 * is_watch))
ledger = [sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books"]
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
follower = spawn(*([BINARY, "watch"] if is_watch else ledger), "--from", "now", env={**os.environ, "TIDEWIRE_API": balancer.api}, **files)
time.sleep(2)
paid = [time.sleep(0.1) or core.pay(make()) for _ in range(10 * AHEAD_S + 50)]
lacking = lambda: [at for text in [(ROOT / "booked").read_text()] for at, it in enumerate(paid) if it not in text]
until(lambda: not lacking(), 20, 1)
say(f"{len(lacking())} of {len(paid)} were never given: {lacking()[:1]} to {lacking()[-1:]}. Exit status: {follower.poll()}. It said: {(ROOT / 'errors').read_text()[-250:]!r}")
sys.exit(bool(lacking()))
