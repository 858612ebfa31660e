"""Sending a node the ancestors that it lacks, or that no second node is known to have.

A node names only the parents that it lacks, and a repeat uses up a customer's allowance like any other transaction. So
the nearest ancestors go first, and twice as many whenever the node lacks older ones too. The cost is in proportion to
what was lost, and not to what is kept. At a limit it waits and goes on, since the children would only use the allowance up.
"""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Callable, Collection, Iterator

from .batches import Uplink
from .node import Json, Node
from .outbox import Outbox
from .transaction import Transaction

FIRST_TRY_BYTES = 16 << 10
# A customer's allowance is saved up for one second at most, so a longer rest would waste it.
REST_AT_A_LIMIT = 0.3


class Resending:
    """One attempt, at one node. Its methods raise `NodeError` if a request fails."""

    def __init__(self, node: Node, uplink: Uplink, outbox: Outbox, patience: float) -> None:
        self._node, self._uplink, self._outbox, self._patience = node, uplink, outbox, patience
        self._began = self._accepted_at = time.monotonic()
        self.too_old: dict[str, int] = {}
        """For each transaction that the node cannot take, the stamp that it has refused: its own, or an ancestor's."""

    @property
    def time_well_spent(self) -> float:
        return self._accepted_at - self._began

    def note_stamp(self, transaction: Transaction, result: Json) -> None:
        if result["code"] == "clock":
            self.too_old[transaction.id] = transaction.created_ms
        elif stamps := [self.too_old[id] for id in result.get("missing", ()) if id in self.too_old]:
            self.too_old[transaction.id] = min(stamps)

    def restore(self, missing: Collection[str]) -> bool:
        """Returns whether the node has gained any of these."""
        held: set[str] = set()
        bytes_max = FIRST_TRY_BYTES
        while True:
            chain, left_out = self._outbox.nearest(missing, bytes_max, lambda id: id not in held)
            for transaction, result in self._send(chain, until_relayed=False):
                if result["code"] == "accepted":
                    held.add(transaction.id)
                elif not left_out.isdisjoint(result.get("missing", ())):
                    bytes_max *= 2
                    break
            else:
                return not held.isdisjoint(missing)

    def confirm(self, ids: Collection[str], needs_receipt: Callable[[str], bool]) -> None:
        """Asks for the receipts that these and their ancestors were given up without."""
        chain, _ = self._outbox.nearest(ids, None, needs_receipt)
        for transaction, result in self._send(chain, until_relayed=True):
            if not result.get("relayed") and result["code"] != "void":
                return
            self._outbox.note_confirmed(transaction.id)

    def _send(self, chain: list[Transaction], until_relayed: bool) -> Iterator[tuple[Transaction, Json]]:
        rest = deque(chain)
        while rest:
            batch = self._uplink.first_batch(rest)
            for transaction, result in zip(batch, self._uplink.send(self._node, batch, until_relayed), strict=True):
                if "limit" in result:
                    if time.monotonic() - self._accepted_at >= self._patience:
                        return
                    time.sleep(REST_AT_A_LIMIT)
                    break
                if result["code"] == "accepted":
                    self._accepted_at = time.monotonic()
                self.note_stamp(transaction, result)
                yield rest.popleft(), result
            # What descends from a stamp that is too old is not worth sending.
            for transaction in [rest.popleft() for _ in range(len(rest))] if self.too_old else ():
                self.note_stamp(transaction, {"code": "missing_parents", "missing": transaction.parents})
                if transaction.id not in self.too_old:
                    rest.append(transaction)
