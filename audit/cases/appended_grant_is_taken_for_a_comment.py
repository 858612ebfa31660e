"""W1462. The grants file was pasted into an editor and has no final line end. The renewal is added with `>>`, and the sponsor reloads.

The new grant lands in the old one's comment. The reload reports success, and the sponsor stops paying when the old grant ends.
In the control the file ends its line.
"""

import re
import signal
import sys
import time

from harness import CONTROL, Node, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire


def gauge(sponsor: Sponsor, name: str) -> int:
    return int(re.findall(rf"\ntidewire_sponsor_{name} (\d+)", sponsor.ask("/metrics")[1].decode())[0])


def grant(*flags: str) -> str:
    return tidewire("grant", "--owner-key", OWNER_KEY, "--sponsor", sponsor.key, *flags)


node, sponsor = Node("node", "--owner", OWNER).start(), Sponsor("bank")
sponsor.grants.write_text(grant("--rate", "100kB", "--for", "1h") + ("\n" if CONTROL else ""))
sponsor.start(node.api)
with sponsor.grants.open("a") as file:
    file.write(grant("--rate", "100kB", "--for", "30d") + "\n")
before = sponsor.log.read_text()
sponsor.process.send_signal(signal.SIGHUP)
need(until(lambda: sponsor.log.read_text() != before, 10), "it has not reloaded")
time.sleep(0.5)
words, seconds = sponsor.log.read_text().removeprefix(before).strip(), gauge(sponsor, "granted_seconds")
say(f"it has a grant for {seconds} s, and has logged: {words}")
sys.exit(1 if seconds < 86_400 and "ERROR" not in words and "WARN" not in words else 0)
