"""W167: a follower that last read a cut-off node, and resumes at another within a ttl, is not told that payments have expired unread.

The follower's node is cut off for 15 s (ttl is 40 s), in which 200 payments are made elsewhere and one at that node. `watch` and ledger.py have that one, and are
stopped. The node dies. Some 28 s later, when the 200 have just expired, they resume at the other node. They must warn. With --apart their node has a peer
on its side of the cut. With --control it is healed in place of dying, and they resume there. Run it from the repository's root.
"""

from harness import *

FLAGS, is_cut = ["--ttl", "40s", "--max-clock-error", "2s", "--no-discovery"], False
core = Node("core", *FLAGS, listens=True).start()
other = Node("other", *FLAGS, core, listens=True).start()
line = Proxy(lambda: None if is_cut else core.address)
near = [Node("near", *FLAGS, listens=True).start()] if "--apart" in sys.argv else []
site = Node("site", *FLAGS, line, *near).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
watch, ledger = [BINARY, "watch", "--json"], [sys.executable, "examples/ledger.py", ROOT / "books"]
at = lambda *nodes: {**os.environ, "TIDEWIRE_API": ",".join(it.api for it in nodes)}
followers = [spawn(*it, env=at(site), stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.errors", "w")) for name, it in [("watch", watch), ("ledger.py", ledger)]]
core.pay(make())
time.sleep(3)
is_cut = True
line.close()
time.sleep(1)
missed = core.accept([make() for _ in range(200)])
time.sleep(14)
last = site.pay(make())
need(until(lambda: all(last in (ROOT / name).read_text() for name in ("watch", "ledger.py")), 5))
for it in followers:
    it.kill()
position, left_at = json.loads((ROOT / "watch").read_text().splitlines()[-1])["position"], time.time()
if CONTROL:
    is_cut = False
    need(until(lambda: site.holds(missed[-1]), 15), "the cut did not heal")
else:
    site.kill()
need(until(lambda: not core.holds(missed[-1]), 45, 0.5), "they did not expire")
time.sleep(0.5)
is_broken = False
for name, command in [("watch", [*watch, "--after", position]), ("ledger.py", ledger)]:
    result = subprocess.run([*command, "--no-follow"], env=at(site if CONTROL else other), capture_output=True, text=True)
    count = sum(id_of(it) in (ROOT / name).read_text() + result.stdout for it in missed)
    said = (ROOT / f"{name}.errors").read_text() + result.stderr
    say(f"{name}, away for {time.time() - left_at:.0f} s: status {result.returncode}, {count} of the 200, and on standard error in both runs: {said.strip()!r}")
    is_broken |= count < 200 and "expired" not in said
sys.exit(is_broken)
