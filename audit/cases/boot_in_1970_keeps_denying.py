"""W181: With the first form of its fix, a node that boots in 1970 denies living payments that it has accepted, if the boot before had its clock ahead.

A lone node accepts 20 payments, with the default ttl. It boots with its clock a day ahead, and then in 1970, which its folder refutes.
With --seed it has had a seed, which is down by then. With --control the first of those boots has the right time.
"""

import uuid

from harness import *

isolate()
BOOT_ID = "/proc/sys/kernel/random/boot_id"
seeds = [Node("seed", listens=True).start()] if "--seed" in sys.argv else []
node = Node("node", *seeds).set_clock_error().start()
need(until(node.is_ready))


def reboot(error_ms):
    node.kill()
    (file := ROOT / str(uuid.uuid4())).write_text(f"{file.name}\n")
    run(f"mount --bind {file} {BOOT_ID}")
    atexit.register(run, f"umount {BOOT_ID}")
    node.set_clock_error(error_ms).start()


paid = node.accept([make() for _ in range(20)])
time.sleep(3)
for it in seeds:
    it.stop()
reboot(0 if CONTROL else 86_400_000)
time.sleep(5)
say("after the first boot:", {node.get(it) for it in paid})
reboot(10_000 - now())
time.sleep(12)
answers = [node.get(it) for it in paid]
say("in 1970:", set(answers), "digest:", node.ask("/v1/digest")[0], "readyz:", node.ask("/readyz"))
sys.exit(404 in answers)
