"""W1465. A sponsor's machine gets another host name, as from DHCP or a new container. The book has not been touched.

The sponsor rightly does not start, but says that the book "was copied or moved", and to make a new one and ask for a new grant.
It does not mention the name, and putting that back would do. In the control the name stays. It needs `unshare`.
"""

import re
import socket
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say, spawn, until
from sponsoring import OWNER, Sponsor

node, sponsor = Node("node", "--owner", OWNER).start(), Sponsor("bank")
rename = "import os, socket, sys; socket.sethostname(sys.argv[1]); os.execv(sys.argv[2], sys.argv[2:])"
files = ["--book", sponsor.book, "--grants", sponsor.grants, "--customers", sponsor.customers]
command = [BINARY, "sponsor", *files, "--api", node.api, "--serve", sponsor.address]
name = socket.gethostname() if CONTROL else "till-2"
process = spawn("unshare", "-Uru", sys.executable, "-c", rename, name, *command, stderr=sponsor.log.open("w"))
need(until(lambda: process.poll() is not None or sponsor.ask("/healthz")[0] == 200))
words = sponsor.log.read_text().replace(str(ROOT), "")
need(process.poll() is None or "book" in words, words)
say(f"status {process.poll()}; {words.strip()}")
sys.exit(1 if process.poll() is not None and not re.search("host|machine", words) else 0)
