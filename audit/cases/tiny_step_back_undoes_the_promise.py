"""L61: L61's last fix holds only if the clock has not gone back by even a millisecond since the last OK.

A node comes back from a reboot without a peer, and accepts a payment. Its clock is then adjusted by -$STEP_MS (20) ms, as NTP does. One boot has a clock that is an hour ahead,
and the next one that is behind by most of a `ttl`. It must not accept by that. In the control the adjustment is forward.
With --busy, one boot has a clock 40 s ahead, which is put right after 2 s. The node must then accept.
"""

import uuid

from harness import *

isolate()
FLAGS, LAG_MS, BOOT_ID = ["--no-discovery", "--ttl", "60s", "--max-clock-error", "2s"], 45_000, "/proc/sys/kernel/random/boot_id"
STEP_MS = int(os.environ.get("STEP_MS", 20)) * (1 if CONTROL else -1)


def reboot():
    (file := ROOT / str(uuid.uuid4())).write_text(f"{file.name}\n")
    run(f"mount --bind {file} {BOOT_ID}")
    atexit.register(run, f"umount {BOOT_ID}")


# With a seed it would accept nothing after the reboot. Its first payment begins its reckoning.
node = Node("node", *FLAGS).set_clock_error().start()
node.pay(make())
node.stop()
time.sleep(5 if "--busy" in sys.argv else 52)
reboot()
node.start()
time.sleep(1)
node.pay(make())
time.sleep(0.5), node.set_clock_error(STEP_MS), time.sleep(1)
node.stop()
if "--show" in sys.argv:
    print((node.folder / "state").read_text()[:400])
reboot()
if "--busy" in sys.argv:
    node.set_clock_error(40_000).start(), time.sleep(2), node.set_clock_error(0), time.sleep(1)
    is_well = until(lambda: node.submit(make()) == "accepted", 10, 0.5)
    say("with a right clock it accepts:", is_well, node.json("/v1/transactions", make()))
    sys.exit(not is_well)
node.set_clock_error(3_600_000).start(), time.sleep(2), node.stop()
reboot()
node.set_clock_error(-LAG_MS).start()
time.sleep(2)
paid = node.accepted([make(created=now() - LAG_MS) for _ in range(100)])
say(f"with its clock set back it accepts {len(paid)} of 100")
node.set_clock_error(0)
need(until(lambda: node.submit(make()) == "accepted", 30), "it did not recover")
sys.exit(1 if paid else 0)
