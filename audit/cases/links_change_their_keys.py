"""All: A link kept one key for good. It must change it as docs/transport.md says, but only with a peer that has offered to.

Each of three diallers sends enough frames for two changes, and then a probe. The one that offers and does not follow must lose its link.
"""

import sys

from harness import Node, now, say, until
from peer import ECHO, KEEP_ALIVE, PROBE, Peer, gcm, message, number

FRAMES_PER_KEY = 16_384


class Keeping(Peer):
    """It answers no probe, so that one thread alone counts its frames."""

    def heard(self, kind: int, fields: bytes) -> None:
        if kind == ECHO:
            self.inbox.put(fields)


class Offering(Keeping):
    transport_features = b"\1"


def is_answered(dialler: Peer, changes_keys: bool) -> bool:
    while dialler.is_open and dialler.nonce < 2 * FRAMES_PER_KEY + 10:
        dialler.send(message(KEEP_ALIVE))
        if changes_keys and dialler.nonce % FRAMES_PER_KEY == 0:
            dialler.sealing = gcm(True, dialler.sealing, 2**64 - 1, bytes(32))[:32]
    dialler.send(message(PROBE, number(now())))
    until(lambda: not dialler.inbox.empty() or not dialler.is_open)
    return not dialler.inbox.empty()


node = Node("node", listens=True).start()
answers = [is_answered(Offering(node), True), is_answered(Offering(node), False), is_answered(Keeping(node), False)]
say("answered, if it offers and follows, only offers, and does neither:", answers)
sys.exit(0 if answers == [True, False, True] else 1)
