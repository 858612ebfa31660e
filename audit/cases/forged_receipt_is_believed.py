"""W363: `relayed` is true, and so a package's payment succeeds, though no second node has it.

A listener's only peer returns each receipt, and never asks for a body. With --control that peer is a real node.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until
from peer import Peer, message, number

ANNOUNCE_WITH_RECEIPT, ACK = 6, 8


class Forger(Peer):
    def heard(self, kind: int, fields: bytes) -> None:
        if kind == ANNOUNCE_WITH_RECEIPT:
            self.send(message(ACK, number(0) + fields[:2]))
        else:
            super().heard(kind, fields)


node = Node("node", listens=True).start()
second = Node("second", node).start() if CONTROL else None
forger = None if CONTROL else Forger(node)
need(until(lambda: node.status()["peers"]["inbound"] == 1), "they have not linked")
time.sleep(2)
payment = make()
answer = node.json("/v1/transactions?until=relayed", payment)
need(answer["code"] == "accepted", "the payment was refused")
is_held = second is not None and second.holds(payment)
say("relayed:", answer["relayed"], "; a second node has it:", is_held)
sys.exit(0 if is_held or not answer["relayed"] else 1)
