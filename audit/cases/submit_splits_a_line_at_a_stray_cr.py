"""W273: `submit --format lines` makes two payments of a line with a carriage return in it, and every later answer is a line late.

The file's lines end with LF, and one memo was pasted with its CR. The control's memo has none.
"""

import itertools
import subprocess
import sys

from harness import BINARY, CONTROL, Node, say

node = Node("node").start()
lines = [b"Ada,rent,100", b"Ben,invoice 7" + (b"" if CONTROL else b"\r") + b",250", b"Cy,refund,4"]
done = subprocess.run(
    [BINARY, "submit", "--api", node.api, "--format", "lines"],
    input=b"\n".join(lines) + b"\n",
    capture_output=True,
    check=False,
)
answers = done.stdout.decode().splitlines()
payloads = [node.ask(f"/v1/transactions/{it}")[1][10:] if len(it) == 80 else None for it in answers]
for line, payload in itertools.zip_longest(lines, payloads):
    say(f"{line!r} was answered with the ID of {payload!r}")
wrong = sum(payload not in (line, None) for line, payload in itertools.zip_longest(lines, payloads))
print(f"{len(lines)} lines got {len(answers)} answers, {wrong} of them for other bytes; status {done.returncode}")
sys.exit(1 if wrong or len(answers) > len(lines) else 0)
