"""H516: the image makes the program process 1, to which Linux gives no signal that it has no handler for. `watch` ignores SIGTERM.

Each command must end at SIGTERM and SIGINT, with the status that a shell reports for that. It needs `unshare -Urnm` and `ip`.
"""

import os
import pathlib
import signal
import subprocess
import sys
import time

from harness import BINARY, ROOT, Node, free_address, id_of, isolate, make, need, say, spawn, until

isolate()
BRIDGE = pathlib.Path(BINARY).with_name("bridge")


def has_a_handler(pid: int) -> bool:
    caught = pathlib.Path(f"/proc/{pid}/status").read_text().split("SigCgt:")[1].split()[0]
    return bool(int(caught, 16) >> (signal.SIGINT - 1) & 1)


def status_after(kind: signal.Signals, *command: object) -> int | None:
    outer = spawn("env", "--default-signal", "unshare", "--fork", "--kill-child", "--pid", *command, stdin=subprocess.PIPE)
    children = pathlib.Path(f"/proc/{outer.pid}/task/{outer.pid}/children")
    need(until(children.read_text))
    until(lambda: has_a_handler(int(children.read_text())), 5)
    time.sleep(0.3)
    os.kill(int(children.read_text()), kind)
    until(lambda: outer.poll() is not None, 10)
    status: int | None = outer.poll()
    return status


api = ("--api", Node("node").start().api)
os.mkfifo(ROOT / "seeds")
commands = [
    (BINARY, "watch", *api),
    (BINARY, "submit", "--format", "lines", *api),
    (BINARY, "get", "--wait", "5m", id_of(make()), *api),
    (BINARY, "lookup", *api),
    (BINARY, "reload"),
    (BINARY, "node", "--data-dir", ROOT / "waiting", "--seeds-file", ROOT / "seeds"),
    (BRIDGE, "stand-in", "--listen", free_address()),
]
statuses = [(it[1], kind, status_after(kind, *it)) for it in commands for kind in (signal.SIGTERM, signal.SIGINT)]
say("wrong:", wrong := [(name, kind, status) for name, kind, status in statuses if status != 128 + kind])
sys.exit(bool(wrong))
