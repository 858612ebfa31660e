"""W167: a ledger that has had nothing of the network for over a ttl is not told so, if it has read its cut-off node meanwhile.

`ledger.py --no-follow` is run now and then, as by cron. Its node is cut off for 26 s (ttl is 20 s), and 200 payments that are made elsewhere expire. A run in the
middle of the cut fails with status 3, as it should. The run after the heal must warn. With --control there is no run during the cut. Run it from the repository's root.
"""

from harness import *

FLAGS, is_cut = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"], False
core = Node("core", *FLAGS, listens=True).start()
other = Node("other", *FLAGS, core, listens=True).start()
line = Proxy(lambda: None if is_cut else core.address)
site = Node("site", *FLAGS, line).start()
need(until(lambda: all(it.is_ready() for it in NODES)))


def ledger(when, *flags):
    command = [sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow", *flags]
    result = subprocess.run(command, env={**os.environ, "TIDEWIRE_API": site.api}, capture_output=True, text=True)
    say(f"{when}: status {result.returncode}, {len(result.stdout.splitlines())} booked, and on standard error: {result.stderr.strip()!r}")
    return result


site.pay(make())
need(ledger("before the cut").returncode == 0)
is_cut, cut_at = True, time.time()
line.close()
time.sleep(1)
missed = core.accept([make() for _ in range(200)])
time.sleep(14)
said = "" if CONTROL else ledger("during the cut", "--patience", "3").stderr
time.sleep(cut_at + 26 - time.time())
need(not core.holds(missed[-1]), "they did not expire")
is_cut = False
need(until(site.is_ready, 8), "the cut did not heal")
last = ledger("after the heal")
need(last.returncode == 0 and id_of(missed[0]) not in last.stdout)
sys.exit("expire" not in said + last.stderr)
