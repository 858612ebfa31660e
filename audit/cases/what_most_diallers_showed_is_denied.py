"""W161: Since T72's fix, what honest diallers have shown a seed is forgotten when they die, though they are half or most of its peers.

A seed has no outbound peer, and one dialler. $NEW (1) more diallers, on thin lines, each bring a large payment that they accepted 10 s before.
Once the seed has stopped denying those (503: they have been shown, and are overdue), the diallers are killed. The seed must not go back to 404.
--returning: they are no newcomers. Each was linked before the other dialler, has brought payments, and only lost its link for a while.
  With --restarted they also restart meanwhile, and $AWAY_S makes it longer.
--disk: small payments and a fast line, but their reads fail.
--control: the older dialler links after them, so that they are not taken for strangers.
"""

from harness import *

NEW, RETURNING, DISK = int(os.environ.get("NEW", 1)), "--returning" in sys.argv, "--disk" in sys.argv


class Thin(Proxy):
    """5 kB/s in each direction."""

    def copy(self, source, sink):
        try:
            while data := source.recv(500):
                sink.sendall(data), DISK or time.sleep(len(data) / 5_000)
        except OSError:
            pass
        self.close([source, sink])


seed = Node("seed", "--no-discovery", listens=True).start()
is_open = [RETURNING]
door = Thin(lambda: seed.address if is_open[0] else None)
holders = [Node("holder", "--no-discovery", door) for _ in range(NEW)]
for it in holders:
    DISK and it.environment.update(LD_PRELOAD=compile_library("failing_reads"), OUTAGE=str(ROOT / "outage"))
    (it if RETURNING else it.as_if_told()).start()
if RETURNING:
    need(until(lambda: all(it.is_ready() for it in holders)))
    for first in [it.pay(make()) for it in holders for _ in range(5)]:
        need(until(lambda: seed.holds(first)))
older = Node("older", "--no-discovery", seed)
if not CONTROL or RETURNING:
    older.start()
    need(until(lambda: seed.is_ready() and older.is_ready()))
time.sleep(3)
is_open[0] = False
door.close(), time.sleep(1)
if "--restarted" in sys.argv:
    [(it.stop(), it.start()) for it in holders]
time.sleep(int(os.environ.get("AWAY_S", 0)))
payments = [it.pay(make(size=400 if DISK else 65_000)) for it in holders]
time.sleep(10)
if DISK:
    [(it.stop(), it.start()) for it in holders], time.sleep(2), (ROOT / "outage").touch()
if CONTROL and RETURNING:
    older.stop()
is_open[0] = True
need(until(lambda: seed.status()["peers"]["inbound"] == NEW + (not CONTROL), 40))
CONTROL and older.start()
look = lambda: ([seed.get(it) for it in payments], seed.json("/v1/digest").get("count", "refused"), seed.is_ready())
began = time.time()
was_shown = until(lambda: all(seed.get(it) == 503 for it in payments), 7)
time.sleep(1.5)
say(f"{time.time() - began:.1f} s after the link (answers, digest, ready):", look(), seed.status()["peers"])
[it.kill() for it in holders], door.close()
time.sleep(1)
need(not any(map(seed.holds, payments)), "a payment has come")
is_denied = until(lambda: any(seed.get(it) == 404 for it in payments), 40, 0.2)
say("after their death:", look(), "and the other dialler:", [older.get(it) for it in payments])
(ROOT / "outage").unlink(True)
[it.start() for it in holders]
need(until(lambda: all(map(seed.holds, payments)), 60), "the payments never came")
say("once they are back, the seed has them")
sys.exit(is_denied)
