"""L90: OP6, OP7, OP9: on damage, `import` sends all that is intact; starting afresh, the cure for a damaged `format`, loses nothing.

A quiet node has accepted 1,000 payments in one run, and one in each of two more. One bit of `format` flips, and the operator starts
afresh. That is tried with a bit of the secret, and with one of the version's digit. With --control no bit flips.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, say

stranded = {}
for part, at in ("secret", 35), ("version", 22):
    node, payments = Node(part), []
    for count in 1000, 1, 1:
        payments += node.start().accept([make() for _ in range(count)])
        node.stop()
    text = bytearray((node.pool / "format").read_bytes())
    text[at] ^= not CONTROL
    (node.pool / "format").write_bytes(text)

    aside = node.pool.rename(node.folder / "pool.1")
    command = [BINARY, "import", aside, "--api", node.start().api]
    outcome = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60, check=False)
    stranded[part] = sum(node.get(it) != 200 for it in payments)
    say(f"a bit of the {part}: import exits with {outcome.returncode}:\n{outcome.stdout.strip()}")

print("intact payments that were not restored, of 1,002:", stranded)
sys.exit(1 if any(stranded.values()) else 0)
