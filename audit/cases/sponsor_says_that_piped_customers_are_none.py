"""H1464. The customers hold tokens, so they come from a store of secrets through a pipe: `--customers <(...)`.

The sponsor reads that twice, and ends with "there is none". A node takes its customers so. In the control they are in a file.
"""

import sys

from harness import BINARY, CONTROL, Node, need, say, spawn, until
from sponsoring import OWNER, Sponsor

node, sponsor = Node("node", "--owner", OWNER).start(), Sponsor("bank")
source = '"$3"' if CONTROL else '<(cat "$3")'
script = f'exec "$0" sponsor --book "$1" --grants "$2" --customers {source} --api {node.api} --serve {sponsor.address}'
process = spawn(
    "bash", "-c", script, BINARY, sponsor.book, sponsor.grants, sponsor.customers, stderr=sponsor.log.open("w")
)
need(until(lambda: process.poll() is not None or sponsor.ask("/healthz")[0] == 200))
say(f"status {process.poll()}; {sponsor.log.read_text().strip()}")
sys.exit(1 if "there is none" in sponsor.log.read_text() else 0)
