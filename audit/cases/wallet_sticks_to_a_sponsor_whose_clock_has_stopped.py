"""H1459. A sponsor's machine is frozen for longer than `max-clock-error`, and its clocks with it. A wallet that names a standby must get through.

With --control the clocks run on during the freeze.
"""

import signal
import struct
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, need, say
from sponsoring import OWNER, Sponsor, tidewire

FREEZE_S = 20


def pay(serial: int) -> bool:
    command = [BINARY, "pay", "--owner", OWNER, "--payer-key", str(ROOT / "alice"), "--api", node.api, "--patience", "15s"]
    command += ["--sponsor", first.address, "--sponsor", standby.address]
    done = subprocess.run(command, input=f"{serial}: Alice pays Bob 5", capture_output=True, text=True, check=False)
    say(f"`pay` exits with {done.returncode}", *done.stderr.splitlines()[-1:])
    return done.returncode == 0


node, alice = Node("node", "--owner", OWNER, "--max-clock-error", "15s").start(), tidewire("key", "new", ROOT / "alice")
first, standby = (Sponsor(name, customers=f'[alice]\nkeys = ["{alice}"]\n') for name in ("first", "standby"))
(clocks := ROOT / "clocks").write_bytes(bytes(16))
first.environment.update(LD_PRELOAD=compile_library("wrong_clock"), CLOCK_ERRORS=str(clocks))
first.start(node.api)
standby.start(node.api)
need(pay(0), "nothing can be paid")

first.process.send_signal(signal.SIGSTOP)
time.sleep(FREEZE_S + 0.5)
with clocks.open("r+b") as file:
    file.write(struct.pack("qq", *[0 if CONTROL else -FREEZE_S * 1000] * 2))
first.process.send_signal(signal.SIGCONT)
time.sleep(5)
say("the sponsors' /readyz:", [it.ask("/readyz")[0] for it in (first, standby)])
sys.exit(not all(pay(serial) for serial in (1, 2, 3)))
