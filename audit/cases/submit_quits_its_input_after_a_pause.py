"""T235: A node is paused for longer than `max-clock-error`, and far less than `--patience`, while `submit` is fed lines.

In the control the pause is shorter than `max-clock-error`.
"""

import contextlib
import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say, spawn, until

FLAGS: list[str] = ["--max-clock-error", "5s"]
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer).start()
need(until(node.is_ready))
errors = ROOT / "errors"
submit = spawn(
    BINARY,
    "submit",
    "-f",
    "lines",
    "--patience",
    "10m",
    "--api",
    node.api,
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=errors.open("w"),
    bufsize=0,
)
with contextlib.suppress(BrokenPipeError):
    for number in range(40):
        if number == 2:
            node.process.send_signal(signal.SIGSTOP)
        if number == (6 if CONTROL else 20):
            node.process.send_signal(signal.SIGCONT)
        submit.stdin.write(b"payment %d\n" % number)
        time.sleep(0.5)
answers: list[bytes] = submit.communicate(timeout=40)[0].split()
print(errors.read_text()[-900:])
say(
    f"status {submit.returncode}; of 40 lines {len(answers)} answered, {answers.count(b'-')} with a dash; node ready: {node.is_ready()}"
)
sys.exit(0 if len(answers) == 40 and answers.count(b"-") <= 1 else 1)
