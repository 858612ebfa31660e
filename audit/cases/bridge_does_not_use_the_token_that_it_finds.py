"""N1417: A bridge on its node's machine, as its user, carries nothing if the node has customers or an API token.

It finds the node's own admin token, as docs/operating.md says, but shows it only for imports. Its request for the
status gets 401, and it starts over every second. With --control the node asks for no token.
"""

import sys

import bridging
from customers import call, customers_file
from harness import CONTROL, Node, need, now, say, until

flags = [] if CONTROL else ["--customers-file", customers_file(ledger="")]
node, legacy = Node("node", *flags, program=bridging.BRIDGE_NODE).start(), bridging.Legacy()
need((node.folder / "admin-token").exists(), "the node has made no admin token")
bridging.start_bridge(node.api, legacy.address)
legacy.pay(bridging.payment(now()))
has_crossed = until(lambda: b'"id"' in call(node, "ledger", "/v1/admissions?follow=false")[1], 15, 0.2)
say("the payment has crossed" if has_crossed else f"nothing crosses: {bridging.LOG.read_text().splitlines()[-1]}")
sys.exit(0 if has_crossed else 1)
