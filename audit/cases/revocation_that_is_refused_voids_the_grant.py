"""W1450. A revocation was printed for yesterday, and is submitted today. The node refuses it with `clock`, and yet every node heeds it.

Only after `busy`, or no answer, may what was not accepted spread. With --control the revocation is printed, and not submitted.
"""

import sys
import time

from harness import CONTROL, Node, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

listener = Node("listener", "--owner", OWNER, listens=True).start()
node = Node("node", "--owner", OWNER, listener).start()
need(until(lambda: node.is_ready() and listener.is_ready()))
sponsor = Sponsor("bank").start(node.api)
node.pay(payment := sponsor.one_payment())

yesterday = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 86_400))
printed = tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", sponsor.key, "--print-for", yesterday)
if not CONTROL:
    verdict = node.json("/v1/transactions", bytes.fromhex(printed))
    say(f"the node answers {verdict}")
    if verdict["code"] != "clock":
        sys.exit(0)
time.sleep(2)
voids, answer = listener.status()["owner"]["voids"], listener.submit(payment)
say(f"the other node knows the voids {voids}, and answers a repeat of an accepted payment with {answer}")
sys.exit(bool(voids))
