"""T234: A script starts `submit` in the background, where the shell has SIGINT ignored. Ctrl-C comes. In the control it does not."""

import os
import signal
import subprocess
import sys

from harness import BINARY, CONTROL, Node, need, say, spawn, until

SCRIPT: str = """
(for it in 1 2 3 4 5 6; do echo "payment $it"; sleep 0.5; done) | "$0" submit -f lines --api "$1" &
sleep 2
"""
node = Node("node").start()
shell = spawn("sh", "-c", SCRIPT, BINARY, node.api, stdout=subprocess.PIPE, start_new_session=True)
need(until(lambda: node.status()["transactions"] >= 2))
if not CONTROL:
    os.killpg(shell.pid, signal.SIGINT)
answers: list[bytes] = shell.stdout.read().split()
say(f"of 6 lines, {len(answers)} were answered and {node.status()['transactions']} paid")
sys.exit(0 if len(answers) == 6 else 1)
