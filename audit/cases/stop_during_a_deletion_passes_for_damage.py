"""T60: a peer's stop during the deletion of an expired segment makes a sound node report damage.

A listener's syncs are slow (a second each, to widen the window) while it deletes an expired segment. Just after the file has gone, its
peer is stopped, and so has it read its pool back. It must not find damage. In the control the peer is stopped once the deletion has ended.
"""

from harness import *

FLAGS = "--no-discovery", "--ttl", "8s", "--max-clock-error", "1s"
slow = ROOT / "slow"
keeper = Node("keeper", *FLAGS, listens=True)
keeper.environment.update(LD_PRELOAD=compile_library("slow_syncs"), SLOW_SYNCS=str(slow))
keeper.start()
leaver = Node("leaver", *FLAGS, keeper).start()
need(until(leaver.is_ready))
leaver.accept([make() for _ in range(10)])
time.sleep(0.5)
time.sleep(6)
oldest = keeper.segments()[0]
leaver.accept([make() for _ in range(10)])
time.sleep(1.5)
need(oldest.exists() and len(keeper.segments()) > 1)
slow.touch()
need(until(lambda: not oldest.exists(), 20, 0.002))
if CONTROL:
    slow.unlink()
    time.sleep(1.5)
leaver.stop()
slow.unlink(missing_ok=True)
time.sleep(3)
errors = [line for line in keeper.log.read_text().splitlines() if "ERROR" in line]
say(errors, [it for it in keeper.ask("/metrics")[1].decode().splitlines() if "damage" in it and it[0] != "#"])
say([it.name for it in keeper.pool.iterdir() if "gap" in it.name], leaver.log.read_text().splitlines()[-2])
sys.exit(1 if errors else 0)
