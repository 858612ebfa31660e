"""W324: SIGTERM reaches `submit` while the reader of its answers is 4 s behind. In the control that reads at once."""

import re
import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say, spawn, until

node = Node("node").start()
lines, errors = ROOT / "lines", ROOT / "errors"
lines.write_text("".join(f"payment {number}\n" for number in range(5000)))
submit = spawn(
    BINARY, "submit", "-f", "lines", lines, "--api", node.api, stdout=subprocess.PIPE, stderr=errors.open("w")
)
need(until(lambda: node.status()["transactions"] > 0))
time.sleep(1)
submit.send_signal(signal.SIGTERM)
time.sleep(0 if CONTROL else 4)
told: str = submit.communicate()[0].decode() + errors.read_text()
held: set[str] = set(re.findall("[0-9a-f]{80}", node.ask("/v1/admissions?follow=false")[1].decode()))
unnamed: set[str] = held - set(re.findall("[0-9a-f]{80}", told))
say(
    f"status {submit.returncode}; paid {len(held)}, of which named nowhere: {len(unnamed)}; standard error: {errors.read_text()[-100:]!r}"
)
sys.exit(1 if unnamed else 0)
