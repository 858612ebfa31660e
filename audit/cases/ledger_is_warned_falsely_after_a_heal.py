"""W167: a ledger that has read a healed node to its end, and is back 0.45 ttl later, is warned that payments may have expired unread. None has.

Its node is cut off for 36 s (ttl is 60 s). ledger.py --no-follow is started in the last seconds of that, waits for the heal, books all, and ends with status 0.
With --control it is started 6 s after the heal. Run it from the repository's root.
"""
from harness import *

FLAGS, is_cut = ["--ttl", "60s", "--max-clock-error", "2s", "--no-discovery"], False
core = Node("core", *FLAGS, listens=True).start()
line = Proxy(lambda: None if is_cut else core.address)
site = Node("site", *FLAGS, line).start()
need(until(lambda: core.is_ready() and site.is_ready()))
ledger = lambda: spawn(sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow", env={**os.environ, "TIDEWIRE_API": site.api}, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
pay = lambda seconds: [time.sleep(0.5) or core.pay(make()) for _ in range(2 * seconds)]
is_cut = True
line.close()
paid = pay(33)
first = None if CONTROL else ledger()
paid += pay(3)
is_cut = False
need(until(site.is_ready))
if CONTROL:
    time.sleep(6)
    first = ledger()
booked, _ = first.communicate()
need(first.returncode == 0 and all(it in booked for it in paid))
say("it has booked all")
paid += pay(27)
time.sleep(1)
more, said = ledger().communicate()
need(all(it in booked + more for it in paid))
say(f"28 s later it has again booked all, and says: {said!r}")
sys.exit("expired" in said)
