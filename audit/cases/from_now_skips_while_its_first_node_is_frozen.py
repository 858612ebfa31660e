"""W131: `watch --from now` and `ledger.py --from now` skip, for good and without a word, what is paid while the first of their nodes does not answer.

Two linked nodes are named, and the first is paused. Payments begin at the second 1 s after the followers have started, and go on for 18 s.
With --control nothing is paused. Run it from the repository's root.
"""

from harness import *

core = Node("core", listens=True).start()
one, two = Node("one", core).start(), Node("two", core).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
if not CONTROL:
    one.process.send_signal(signal.SIGSTOP)
environment, paid = {**os.environ, "TIDEWIRE_API": f"{one.api},{two.api}"}, set()
for name, command in (("watch", [BINARY, "watch"]), ("ledger", [sys.executable, "examples/ledger.py", ROOT / "books"])):
    spawn(*command, "--from", "now", env=environment, stdout=open(ROOT / name, "w"), stderr=subprocess.DEVNULL)
time.sleep(1)
for _ in range(90):
    paid.add(two.pay(make()))
    time.sleep(0.2)
one.process.send_signal(signal.SIGCONT)
missed = lambda: {name: len(paid - {line[:80] for line in open(ROOT / name)}) for name in ("watch", "ledger")}
is_whole = until(lambda: not any(missed().values()), 20, 1)
say(f"of {len(paid)}, they have missed {missed()}")
sys.exit(not is_whole)
