"""L60: The node's clock is put right by a reboot. Its stop says that it has handed over, though no peer has the payments.

As in L58, a node accepts payments while its three peers are down. Its clock jumps 3 h, and the one peer that comes back has that time too, and a new folder. It hides the payments,
and keeps them. Its machine is rebooted, and comes up with the right time. $WAIT seconds later it is stopped, and its pool is removed if the log says so.
In the control it is only restarted with the right time, with no reboot.
"""

import uuid

from harness import *

isolate()
FLAGS, ERROR_MS = ["--no-discovery"], 10_800_000
right = [Node("right", *FLAGS, listens=True).start() for _ in range(2)]
twin = Node("twin", *FLAGS, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, *right, twin).set_clock_error().start()
time.sleep(13)
[it.kill() for it in (*right, twin)]
paid = node.accept([make() for _ in range(20)])
time.sleep(1)
node.set_clock_error(ERROR_MS)
shutil.rmtree(twin.folder)
twin.set_clock_error(ERROR_MS).start()
time.sleep(20)
node.stop()
need(not node.has_handed_over(), "L56 is back")
if not CONTROL:
    (ROOT / "boot_id").write_text(f"{uuid.uuid4()}\n")
    run(f"mount --bind {ROOT / 'boot_id'} /proc/sys/kernel/random/boot_id")
    atexit.register(run, "umount /proc/sys/kernel/random/boot_id")
node.set_clock_error(0).start()
time.sleep(float(os.environ.get("WAIT", 15)))
say(f"the node answers {node.get(paid[0])} and its peer {twin.get(paid[0])}; readiness: {node.ask('/readyz')}")
node.stop()
need(node.holds_on_disk(paid[0]), "they had been deleted already")
say(node.log.read_text().splitlines()[-2], "| on the peer's disk:", twin.holds_on_disk(paid[0]))
if node.has_handed_over():
    shutil.rmtree(node.pool)
twin.stop()
twin.set_clock_error(0)
[it.start() for it in (*right, twin, node)]
time.sleep(15)
lost = [it for it in paid if not any(holder.holds(it) for holder in NODES)]
say(f"with all clocks right and all nodes back, {len(lost)} of {len(paid)} are at no node")
sys.exit(1 if lost else 0)
