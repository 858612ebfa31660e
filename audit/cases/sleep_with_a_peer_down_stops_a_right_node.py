"""T58: After its machine has slept, a node with a right clock is `busy` for a lifetime, though its peer confirms that clock.

A node dials two peers. Its machine is suspended for longer than a `ttl` (the steady clock stands still, the wall clock does not), and one peer
is stopped meanwhile. No wall clock is ever wrong. It then refuses all payments, is not ready, and serves what has expired.
With --control both peers stay. `--defaults` has the default lifetimes, and a sleep of 140 s: it is then unready, but accepts.
"""

import os
import pathlib
import signal
import struct
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, run, say, until

IS_DEFAULT = "--defaults" in sys.argv
FLAGS = ["--no-discovery"] + ([] if IS_DEFAULT else ["--ttl", "40s", "--max-clock-error", "2s"])
run(f"cc -shared -fPIC -o {ROOT}/halted.so {pathlib.Path(__file__).with_name('halted_clocks.c')} -ldl")
clocks = os.open(ROOT / "clocks", os.O_WRONLY | os.O_CREAT)
os.pwrite(clocks, struct.pack("qq", 0, 0), 0)

stays, leaves = Node("stays", *FLAGS, listens=True).start(), Node("leaves", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, stays, leaves)
node.environment.update(LD_PRELOAD=f"{ROOT}/halted.so", HALTED_FOR=f"{ROOT}/clocks")
need(until(node.start().is_ready))
node.pay(old := make())
time.sleep(13)

node.process.send_signal(signal.SIGSTOP)
began = time.time()
CONTROL or leaves.kill()
time.sleep(140 if IS_DEFAULT else 45)
slept_ms = int((time.time() - began) * 1000)
os.pwrite(clocks, struct.pack("qq", slept_ms, slept_ms), 0)
node.process.send_signal(signal.SIGCONT)
time.sleep(30)

status, code = node.status(), node.submit(make())
say(f"{time.time() - began - slept_ms / 1000:.0f} s after waking: links {len(status['links'])}, ready {node.is_ready()},",
    f"clock_ahead_ms {status['clock_ahead_ms']}, a payment: {code} ({status['busy']})")
is_late = not IS_DEFAULT and node.holds(old)
IS_DEFAULT or say(f"46 s after a payment's expiry: {node.get(old)} here, {stays.get(old)} at its peer")
sys.exit(0 if code == "accepted" and node.is_ready() and not is_late else 1)
