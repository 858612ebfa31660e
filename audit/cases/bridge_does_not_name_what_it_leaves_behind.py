"""N532: A bridge logs only a count of the payments that it does not carry, so nobody can look them up or tell their payers."""

import hashlib
import sys

from bridging import BRIDGE_NODE, LOG, Legacy, carriers, payment, start_bridge
from harness import Node, make, need, now, say, until

HOUR_MS = 3_600_000
legacy, node = Legacy(), Node("node", program=BRIDGE_NODE).start()
left = [payment(now() - 3 * HOUR_MS), payment(now() + 2 * HOUR_MS), payment(now() - 3 * HOUR_MS, [], 10)]
legacy.pay(*left, punctual := payment(now()))
created = now()
ids = [node.pay(make(created=created, payload=payment(created - 62 * 60_000))), *(hashlib.sha256(it).hexdigest() for it in left)]
start_bridge(node.api, legacy.address)
need(until(lambda: carriers(node, punctual)))
until(lambda: all(id in LOG.read_text() for id in ids), 10)
say("not named:", unnamed := [id for id in ids if id not in LOG.read_text()])
sys.exit(1 if unnamed or hashlib.sha256(punctual).hexdigest() in LOG.read_text() else 0)
