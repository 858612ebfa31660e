"""L8: `submit --format lines` neither sends nor answers anything after a line that is too long, and does not say so.

docs/promises.md: "`submit` answers each line with a line, in order. Once it gives up, with status 3, it reads no
further." Status and message are like those for any one bad line.
"""

import subprocess
import sys

from harness import BINARY, Node, say

Node.timeout_s = 15

node = Node("node").start()
for name, size in [("control", 70_000), ("a longer line", 140_000)]:
    lines = [f"{name} 1", "x" * size, *(f"{name} {number}" for number in range(3, 101))]
    submit = subprocess.run(
        [BINARY, "submit", "-f", "lines", "--api", node.api],
        input="\n".join(lines) + "\n",
        capture_output=True,
        text=True,
    )
    answers = submit.stdout.splitlines()
    say(f"{name}: status {submit.returncode}, {len(answers)} answers to {len(lines)} lines, {submit.stderr.strip()!r}")
sys.exit(0 if len(answers) == len(lines) else 1)
