"""N134: `submit --whole --outbox` sends only those ancestors that were in the outbox when it started.

It reads a pipe. Another run then gets a parent accepted, and ends, and that node dies with it. The child fails, though the parent is in the outbox.
In the control the reader of the pipe starts after the other run.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn

first, spare = Node("first").start(), Node("spare").start()
command = [BINARY, "submit", "--api", first.api, "--api", spare.api, "--outbox", ROOT / "outbox", "--patience=2s", "-q"]


def start_gateway() -> subprocess.Popen[str]:
    return spawn(*command, "--whole", "-f", "hex", stdin=subprocess.PIPE, text=True)


gateway = None if CONTROL else start_gateway()
time.sleep(0.5)
parent = subprocess.run(command, input="Ada pays Ben", capture_output=True, text=True, check=True).stdout.strip()
need((ROOT / "outbox" / parent).exists())
first.kill()
gateway = gateway or start_gateway()
gateway.communicate(make([parent]).hex() + "\n", timeout=30)
say("status", gateway.returncode, "and the spare holds", spare.status()["transactions"], "of 2")
sys.exit(1 if gateway.returncode else 0)
