"""W181: a boot in 1970 still brings back what had expired, if the boot before it was under 10 s ago. The seed has the right time throughout, and says so.

A node loses power for 15 s, and boots with the right time. It links with its seed, and stops serving what has expired meanwhile. 4 s later it loses power again, and boots in 1970.
In the control that is 14 s later.
"""

import uuid

from harness import *

isolate()
FLAGS, BOOT_ID = ["--no-discovery", "--ttl", "30s", "--max-clock-error", "2s"], "/proc/sys/kernel/random/boot_id"
seed = Node("seed", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, seed).set_clock_error().start()
need(until(node.is_ready))


def reboot(down_s, error_ms):
    node.kill(), time.sleep(down_s)
    (file := ROOT / str(uuid.uuid4())).write_text(f"{file.name}\n")
    run(f"mount --bind {file} {BOOT_ID}")
    atexit.register(run, f"umount {BOOT_ID}")
    node.set_clock_error(error_ms).start()


old = node.accept([make() for _ in range(20)])
time.sleep(20)
node.pay(make())
reboot(15, 0)
need(until(lambda: all(node.get(it) in (404, 503) for it in old), 4), "they did not expire")
time.sleep(14 if CONTROL else 4)
reboot(0, 10_000 - now())
time.sleep(3)
served = sum(map(node.holds, old))
say(f"it serves {served} of 20 that had expired, beside {node.status()['peers']['outbound']} outbound peer")
sys.exit(bool(served))
