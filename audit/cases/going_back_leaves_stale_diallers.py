"""W141: After going back to an earlier release, a listener takes its old `diallers.txt` for the present one, and denies what its other diallers hold.

A listener with no outbound peer has one dialler. It goes back to $TIDEWIRE_OLD, and eight more nodes dial it. It is stopped for
310 s, in which each of those accepts a payment, and starts as this release. With --restore it never goes back, but its folder is restored from a backup.
In the control it runs as this release throughout. It takes six minutes.
"""

from harness import *

EARLIER, RESTORE = os.environ["TIDEWIRE_OLD"], "--restore" in sys.argv
hub = Node("hub", listens=True).start()
first = Node("first", hub).start()
need(until(first.is_ready))
time.sleep(4)
hub.stop()
shutil.copytree(hub.folder, ROOT / "backup")
hub.program = BINARY if CONTROL or RESTORE else EARLIER
hub.start()
later = [Node("later", hub).start() for _ in range(8)]
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(6)
hub.stop()
paid = [it.pay(make()) for it in later]
time.sleep(310)
if RESTORE and not CONTROL:
    shutil.rmtree(hub.folder)
    shutil.copytree(ROOT / "backup", hub.folder)
hub.program = BINARY
hub.start()
first.kill(), first.start()  # Else it is left to chance whether that one dials before the others.
began, denials = time.time(), []
while time.time() - began < 20:
    denials += [(time.time() - began, it) for it in paid if hub.get(it) == 404]
    time.sleep(0.02)
need(all(hub.holds(it) for it in paid), "they never came")
say(f"it denied {len({it for _, it in denials})} of 8", f"from {denials[0][0]:.1f} to {denials[-1][0]:.1f} s after its start" if denials else "")
sys.exit(1 if denials else 0)
