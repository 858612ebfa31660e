"""N1421: `watch --json --quiet` says nothing when a payment that it has printed becomes void.

docs/grants.md promises a warning of each new void, and `--quiet` is said to hide only "setbacks that are being tried
again". The warnings of expiry and of gaps do pass it. With --control there is no `--quiet`.
"""

import sys

import sponsoring
from harness import BINARY, CONTROL, ROOT, Node, need, say, spawn, until

node = Node("node", "--owner", sponsoring.OWNER).start()
sponsor, lines, words = sponsoring.Sponsor("bank").start(node.api), ROOT / "lines", ROOT / "words"
flags = ["--json", "--api", node.api, *([] if CONTROL else ["--quiet"])]
spawn(BINARY, "watch", *flags, stdout=lines.open("w"), stderr=words.open("w"))
node.pay(sponsor.one_payment())
need(until(lambda: lines.read_text().count("\n") == 1))
sponsoring.tidewire("revoke", "--owner-key", sponsoring.OWNER_KEY, "--sponsor", sponsor.key, "--api", node.api)
need(until(lambda: lines.read_text().count("\n") == 2))
is_told = until(lambda: "void" in words.read_text() or '"void' in lines.read_text(), 12)
say(f"watch has said: {words.read_text()!r}")
sys.exit(0 if is_told else 1)
