"""H126: `submit --outbox` keeps a file "for ten minutes", but a run that reads a pipe never removes one, so the folder grows without bound.

The first file is dated back by an hour; with --really the case waits twelve minutes instead. In the control a new run pays the rest.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, say, spawn

node, outbox = Node("node").start(), ROOT / "outbox"


def start() -> subprocess.Popen[str]:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    return spawn(BINARY, "submit", "-f", "lines", "--api", node.api, "--outbox", outbox, **pipes)


def pay() -> str:
    print("wages", file=submit.stdin, flush=True)
    assert submit.stdout
    return submit.stdout.readline().strip()


submit = start()
oldest = outbox / pay()
if "--really" not in sys.argv:
    os.utime(oldest, (time.time() - 3600,) * 2)
submit = start() if CONTROL else submit
for _ in range(720 if "--really" in sys.argv else 65):
    pay()
    if not oldest.exists():
        sys.exit(0)
    time.sleep(1)
say(f"the oldest of {len(os.listdir(outbox))} files is {time.time() - oldest.stat().st_mtime:.0f} s old")
sys.exit(1)
