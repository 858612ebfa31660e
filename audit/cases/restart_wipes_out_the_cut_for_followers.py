"""W167: one restart of a cut-off node wipes out the cut, and its followers are not told that payments have expired unread.

`watch` and ledger.py follow one node throughout (ttl is 60 s). It is cut off, and 200 payments are made elsewhere. After 25 s it is restarted, still cut off.
The cut heals 45 s later, when the 200 have expired. The followers must warn. With --control there is no restart.
With --down the node is simply down for those first 25 s, as in a power cut after which the line comes back later. Run it from the repository's root.
"""

from harness import *

FLAGS, is_cut = ["--ttl", "60s", "--max-clock-error", "2s", "--no-discovery"], False
core = Node("core", *FLAGS, listens=True).start()
line = Proxy(lambda: None if is_cut else core.address)
site = Node("site", *FLAGS, line).start()
need(until(lambda: core.is_ready() and site.is_ready()))
commands = {"watch": [BINARY, "watch", "--patience", "2m"], "ledger.py": [sys.executable, "examples/ledger.py", ROOT / "books", "--patience", "120"]}
for name, command in commands.items():
    spawn(*command, env={**os.environ, "TIDEWIRE_API": site.api}, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.errors", "w"))
all_have = lambda paid: all(paid in (ROOT / name).read_text() for name in commands)
first = core.pay(make())
need(until(lambda: all_have(first)))
time.sleep(6)
is_cut = True
line.close()
if "--down" in sys.argv and not CONTROL:
    site.kill()
time.sleep(1)
missed = core.accept([make() for _ in range(200)])
time.sleep(24)
if not CONTROL:
    site.stop(), site.start()
need(until(lambda: not core.holds(missed[-1]), 60, 0.5), "they did not expire")
time.sleep(6)
is_cut = False
need(until(site.is_ready, 60), "the cut did not heal")
last = core.pay(make())
need(until(lambda: all_have(last)), "a follower has ended")
time.sleep(11)
is_broken = False
for name in commands:
    count, said = sum(id_of(it) in (ROOT / name).read_text() for it in missed), (ROOT / f"{name}.errors").read_text()
    is_told = "may have expired unread" in said
    say(f"{name}: {count} of the 200, told that some may have expired: {is_told}. On standard error: {said.strip()!r}")
    is_broken |= count < 200 and not is_told
sys.exit(is_broken)
