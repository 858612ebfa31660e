"""T65: While its nodes are ready but `partial`, a follower takes 25 s to leave one that freezes, and a frozen spare holds up every delivery.

Both nodes are partial because the network has a full node. Then the followed one is paused; with --spare the other is. The case
fails if `watch` is over 12 s late, or with --spare if it or the ledger is over 3 s late. With --control no node is full.
Run it from the repository's root; $LEDGER names another ledger.py.
"""

import os, signal, subprocess, sys, threading, time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn, until

IS_SPARE, given, paid = "--spare" in sys.argv, {"watch": {}, "ledger": {}}, {}
small = Node("small", "--no-discovery", *([] if CONTROL else ["--max-pool-size", "16MiB"]), listens=True).start()
core = Node("core", small, "--no-discovery", listens=True).start()
other = Node("other", small, "--no-discovery").start()
pair = [Node("followed", core, "--no-discovery").start() for _ in range(2)]
need(until(lambda: all(it.is_ready() for it in (small, core, other, *pair))))
for _ in range(6):
    core.accept([make(size=4000) for _ in range(1000)])
time.sleep(8)
other.kill()
need(until(lambda: all(it.is_ready() and it.status()["partial"] != CONTROL for it in pair), 20), "they are not ready and partial")
environment = {**os.environ, "TIDEWIRE_API": ",".join(it.api for it in pair)}


def follow(name, *words):
    for line in spawn(*words, "--from", "now", env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout:
        given[name].setdefault(line[:80].decode(), time.time())


for words in [("watch", BINARY, "watch"), ("ledger", sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books")]:
    threading.Thread(target=follow, args=words, daemon=True).start()
time.sleep(3)
for number in range(300):
    if number == 10:
        pair[IS_SPARE].process.send_signal(signal.SIGSTOP)
    paid[core.pay(make())] = time.time()
    time.sleep(0.1)
until(lambda: all(paid.keys() <= it.keys() for it in given.values()), 30)
live, worst = pair[not IS_SPARE], {}
say(f"the live node: ready {live.is_ready()}, partial {live.status()['partial']}")
for name, times in given.items():
    delays = sorted(times.get(id, time.time()) - at for id, at in paid.items())
    worst[name] = delays[-1]
    say(f"{name}: median {delays[150]:.1f} s, at most {delays[-1]:.1f} s")
sys.exit(max(worst.values()) > 3 if IS_SPARE else worst["watch"] > 12)
