"""W1463. An operator tries several times within a minute to mend the customers' file. Only the first reloads log their mistake.

A later one that fails logs nothing, and SIGHUP has no other answer, so a removed customer seems removed. In the control it is the first.
"""

import signal
import sys
import time

from harness import CONTROL, Node, say, until
from sponsoring import OWNER, Sponsor

node = Node("node", "--owner", OWNER).start()
sponsor = Sponsor("bank").start(node.api)
for number in range(0 if CONTROL else 7):
    sponsor.customers.write_text("[shop]\nper-minute = none\n")
    sponsor.process.send_signal(signal.SIGHUP)
    time.sleep(1)
before = sponsor.log.read_text()
sponsor.customers.write_text("\n" * 40 + "[other]\nkeys = ['abc']\n")
sponsor.process.send_signal(signal.SIGHUP)
is_named = until(lambda: "line 42" in sponsor.log.read_text(), 70, 0.2)
say(f"the last reload has logged: {sponsor.log.read_text().removeprefix(before)!r}")
sys.exit(0 if is_named else 1)
