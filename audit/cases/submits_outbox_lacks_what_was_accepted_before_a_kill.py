"""N117: N107 in the command: `submit --outbox` is killed, or its terminal hangs up, while it waits for a receipt. It has kept nothing.

The node that had accepted the payment dies, and the next run's child never arrives. The control's signal is SIGTERM.
"""

import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, spawn, until

second, is_kept = Node("second").start(), True
for how in [signal.SIGTERM] if CONTROL else [signal.SIGKILL, signal.SIGHUP]:
    first, parent, flags = Node("first").start(), make(), ["--whole", "--outbox", str(ROOT / how.name)]
    (ROOT / "parent").write_bytes(parent)
    run = spawn(
        BINARY, "submit", "--api", first.api, "--until-relayed", *flags, ROOT / "parent", stderr=subprocess.PIPE
    )
    need(until(lambda first=first, parent=parent: first.holds(parent)))
    time.sleep(12)  # By now it has been told `accepted`.
    run.send_signal(how)
    is_named = id_of(parent).encode() in run.communicate()[1]
    first.kill()
    command = [BINARY, "submit", "--api", second.api, "--patience", "3s", *flags]
    status = subprocess.run(command, input=make([parent]), capture_output=True, check=False).returncode
    print(f"{how.name}: it named the payment: {is_named}; the child's run exits with {status}")
    is_kept &= status == 0
sys.exit(0 if is_kept else 1)
