"""W122: A follower that stops during its first reading of the pool, and is away for over a ttl, is not told that it missed payments.

`watch --json` prints 100 of 3,000 lines and is stopped. 200 more payments are made and expire. It resumes after its last line, and
so does ledger.py from its first page. The case fails if either ends without a word. With --control they had first read to the end.
With --heal they read to the end too, but are away for only half a ttl, in which a heal brings 200 old payments that then expire.
Run it from the repository's root.
"""

import json, os, sqlite3, subprocess, sys, time

from harness import BINARY, CONTROL, ROOT, Node, Proxy, id_of, make, need, say, until

HEAL, FLAGS = "--heal" in sys.argv, ["--ttl", "30s", "--max-clock-error", "2s"]
node = Node("node", *FLAGS, listens=True).start()
Node("peer", *FLAGS, "--no-discovery", node).start()
need(until(lambda: node.ask("/v1/digest")[0] == 200), "the listener has had no peer")
watch = lambda *flags: subprocess.run([BINARY, "watch", "--api", node.api, "--json", "--no-follow", *flags], capture_output=True, text=True)
ledger = lambda: subprocess.run([sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow"], env={**os.environ, "TIDEWIRE_API": node.api}, capture_output=True, text=True)
if HEAL:
    is_cut = True
    far = Node("far", *FLAGS, Proxy(lambda: None if is_cut else node.address)).start()
    missed, made_at = far.accept([make() for _ in range(200)]), time.time()
    time.sleep(12)
for _ in range(3):
    node.accept([make() for _ in range(1000)])
lines = watch().stdout.splitlines()
need(len(lines) == 3000)
position = json.loads(lines[-1 if CONTROL or HEAL else 99])["position"]
if CONTROL or HEAL:
    need(ledger().returncode == 0)
else:
    # What the books hold if the ledger is stopped after one page.
    with sqlite3.connect(ROOT / "books") as books:
        books.execute("CREATE TABLE place (one INTEGER PRIMARY KEY, cursor TEXT)")
        books.execute("INSERT INTO place VALUES (1, ?)", [node.json("/v1/admissions/page?bodies=true")["next"]])
if HEAL:
    is_cut = False
    far.stop(), far.start()
    need(until(lambda: all(map(node.holds, missed)), 12), "the heal did not bring them")
else:
    missed = node.accept([make() for _ in range(200)])
need(until(lambda: not any(map(node.holds, missed[::199])), 45, 0.5), "they did not expire")
time.sleep(1)
is_broken = False
for name, result in [("watch", watch("--after", position)), ("ledger.py", ledger())]:
    count = sum(id_of(it) in result.stdout for it in missed)
    say(f"{name}: status {result.returncode}, {count} of the 200, and on standard error: {result.stderr.strip()!r}")
    is_broken |= count < 200 and "expired" not in result.stderr
sys.exit(is_broken)
