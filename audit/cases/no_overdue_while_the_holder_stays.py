"""W179: It is left for a holder that stays: a node knows that it lacks payments, they expire on the way, and its followers are not told.

The holder has had 3,000 payments for 20 s (ttl is 40 s) when a cut heals. The line is too thin to bring them all before they expire. The site has another peer.
With --control the holder dies once 100 have come, which is W179's own case. Run it from the repository's root.
"""

from harness import *

FLAGS, is_cut = ["--ttl", "40s", "--max-clock-error", "2s", "--no-discovery"], True


class Thin(Proxy):
    def copy(self, source, sink):
        try:
            while data := source.recv(8192):
                sink.sendall(data), time.sleep(len(data) / 100_000)
        except OSError:
            pass
        self.close([source, sink])


holder, near = (Node(name, *FLAGS, listens=True).start() for name in ("holder", "near"))
line = Thin(lambda: None if is_cut else holder.address)
site = Node("site", *FLAGS, line, near).start()
commands = {"watch": [BINARY, "watch"], "ledger.py": [sys.executable, "examples/ledger.py", ROOT / "books"]}
for name, command in commands.items():
    spawn(*command, env={**os.environ, "TIDEWIRE_API": site.api}, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.errors", "w"))
time.sleep(3)
paid, paid_at = holder.accept([make(size=2000) for _ in range(3000)]), time.time()
time.sleep(20)
is_cut = False
need(until(lambda: site.status()["transactions"] > 100, 12))
if CONTROL:
    holder.kill()
for at in (36, 48, 62):
    time.sleep(paid_at + at - time.time())
    page = site.json("/v1/admissions/page?from=now")
    say(f"partial: {page['partial']}, behind: {page['behind']}, a look-up: {site.get(paid[-1])}")
is_broken = False
for name in commands:
    given, said = (ROOT / name).read_text(), (ROOT / f"{name}.errors").read_text()
    count, is_told = sum(id_of(it) in given for it in paid), "may have expired unread" in said
    say(f"{name}: {count} of {len(paid)}, told that some may have expired: {is_told}. It said: {said[-250:]!r}")
    is_broken |= count < len(paid) and not is_told
sys.exit(is_broken)
