"""W157: `watch --from now` silently skipped what was paid while its node of 0.1.0 was paused, since it asked from a later `now`.

One node of $TIDEWIRE_OLD is paused for 3 s just as `watch` starts, and its peer accepts payments meanwhile. Five rounds. In the control the node is of this release.
$WATCH is another program for `watch`. With --ledger it is ledger.py, or $LEDGER; run it from the repository's root.
"""

from harness import *

core = Node("core", listens=True).start()
node = Node("node", core, program=BINARY if CONTROL else os.environ["TIDEWIRE_OLD"]).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
skipped = []
for round in range(5):
    node.process.send_signal(signal.SIGSTOP)
    files = {"stdout": open(ROOT / "given", "w"), "stderr": open(ROOT / "errors", "a")}
    ledger = [sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / f"books{round}"]
    watch = spawn(*(ledger if "--ledger" in sys.argv else [os.environ.get("WATCH", BINARY), "watch"]), "--from", "now", env={**os.environ, "TIDEWIRE_API": node.api}, **files)
    time.sleep(0.5)
    paid = [time.sleep(0.05) or core.pay(make()) for _ in range(50)]
    node.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    last = core.pay(make())
    need(until(lambda: all(map(node.holds, paid)) and last in (ROOT / "given").read_text()))
    time.sleep(1)
    skipped.append(sum(it not in (ROOT / "given").read_text() for it in paid))
    watch.kill()
say(f"skipped of 50, in each round: {skipped}. It said: {(ROOT / 'errors').read_text()[-200:]!r}")
sys.exit(any(skipped))
