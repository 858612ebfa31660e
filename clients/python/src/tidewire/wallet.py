"""Paying on a network that has an owner: sign a draft, have a sponsor endorse it, and submit it.

A draft is stamped by its sponsor's clock, and signed again whenever that asks for another stamp. Until its endorsement has
come back nothing has been submitted, so that makes no second payment.
"""

from __future__ import annotations

import random
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from .errors import Misdated, NodeError, Outdated, Rejected, TidewireError, Unavailable, Voided
from .merging import Merging
from .node import Json
from .signer import Signer
from .sponsor import REQUEST_BYTES_MAX, REQUEST_DRAFTS_MAX, Sponsor
from .submitter import Submitter
from .transaction import Transaction, contents_of

REST_MIN, REST_MAX = 0.1, 2.0
# A sponsor takes stamps up to 2 s ahead, and its clock may be put back a little between two requests.
LEAD_MS = 1900
# For a sponsor that does not say what its nodes allow.
MAX_CLOCK_ERROR_MS = 120_000


@dataclass(frozen=True)
class Known:
    """A sponsor's key, and what its clock read at some moment."""

    key: bytes
    time_ms: int
    heard_at: float
    # For how long an endorsement may be kept from its caller: half of what nodes allow.
    keeps_for: float

    def now_ms(self) -> int:
        return self.time_ms + int(1000 * (time.monotonic() - self.heard_at))


@dataclass
class Order:
    """A payment that is to be endorsed."""

    terms: bytes
    parents: Sequence[str]
    parents_ms: int
    advised_ms: int = 0
    # By how many sponsors in a row.
    refusals: int = 0
    is_held_up: bool = False
    words: str = "it was not its turn"
    result: Transaction | TidewireError | None = None
    # The number of the last that was asked.
    sponsor: int = 0

    @staticmethod
    def of(terms: bytes, parents: Sequence[str]) -> Order:
        return Order(bytes(terms), parents, contents_of(terms, parents)[1])

    @property
    def transaction(self) -> Transaction:
        if not isinstance(self.result, Transaction):
            raise self.result or Unavailable(self.words)
        return self.result

    @property
    def earliest_ms(self) -> int:
        return max(self.parents_ms, self.advised_ms)

    def note(self, sponsor: Sponsor, answer: Transaction | Json) -> None:
        if isinstance(answer, Transaction):
            self.result = answer
            return
        self.words = f"{sponsor.url}: {str(answer.get('detail', answer['code'])).removeprefix(f'{sponsor.url}: ')}"
        self.refusals = self.refusals + 1 if answer["code"] == "refused" else 0
        self.is_held_up, self.advised_ms = answer["code"] != "later", answer.get("stamp_ms", 0)


class Wallet:
    """One payer, and its sponsors, between which it fails over. Any thread may use it.

    Terms are any bytes. They need a serial number: equal terms may become one transaction, and one payment may become two.
    It gives up once it has tried every sponsor, and none has endorsed anything for `patience` seconds.
    """

    def __init__(self, signer: Signer, sponsors: Sequence[Sponsor | str], *, patience: float = 30) -> None:
        if isinstance(sponsors, str) or not sponsors:
            raise ValueError('give a list of one or more sponsors, such as ["127.0.0.1:7410"]')
        self._signer, self._patience = signer, patience
        self._sponsors = [Sponsor(it) if isinstance(it, str) else it for it in sponsors]
        self._requests = {it: Merging(it) for it in self._sponsors}
        self._known: dict[Sponsor, Known] = {}
        self._preferred = 0

    def pay(self, submitter: Submitter, terms: bytes, parents: Sequence[str] = ()) -> Transaction:
        """Returns once the submitter has its result. If the grant is void it signs again, and a ledger may see both.

        It also does if nodes refuse its sponsor's time, and none can hold the transaction.
        """
        deadline, rest, tries = float("inf"), REST_MIN, 0
        void: Voided | None = None
        while True:
            order = Order.of(terms, parents)
            self._endorse([order])
            try:
                submitter._submit_fresh(order.transaction).result()
                return order.transaction
            except (Rejected, Unavailable) as error:
                # That would say that nothing was sent.
                raise void or error from None
            except (Voided, Outdated) as error:
                self._pass_over(order.sponsor)
                void = error if isinstance(error, Voided) else void
                if not isinstance(error, Voided | Misdated):
                    raise
                deadline, tries = min(deadline, time.monotonic() + self._patience), tries + 1
                if time.monotonic() >= deadline and tries >= len(self._sponsors):
                    raise void or error from None
            time.sleep(rest)
            rest = min(2 * rest, REST_MAX)

    def endorse(self, terms: bytes, parents: Sequence[str] = ()) -> Transaction:
        """The transaction for `submit_transaction`. Its ID can be a parent at once. It raises `Rejected` or `Unavailable`."""
        order = Order.of(terms, parents)
        self._endorse([order])
        return order.transaction

    def endorse_all(self, payments: Iterable[tuple[bytes, Sequence[str]]]) -> list[Transaction | TidewireError]:
        """The same for many pairs of terms and parents, in few requests. Submit them at once.

        It returns before the first is half as old as nodes allow. Those that a limit has held up so long are `Unavailable`.
        """
        orders = [Order.of(*it) for it in payments]
        self._endorse(orders)
        return [it.result for it in orders if it.result is not None]

    def _endorse(self, orders: list[Order]) -> None:
        """Gives each its result."""
        open_orders, number, count = orders, self._preferred, len(self._sponsors)
        served_at, rest, failures, due_at = time.monotonic(), REST_MIN, 0, float("inf")
        while open_orders and time.monotonic() < due_at:
            wait_max = min(served_at + self._patience, due_at) - time.monotonic()
            keeps_for = self._offer(self._sponsors[number], open_orders, wait_max)
            for order in open_orders:
                order.sponsor = number
            if any(isinstance(it.result, Transaction) for it in open_orders):
                due_at = min(due_at, time.monotonic() + keeps_for)
            before, open_orders = len(open_orders), [it for it in open_orders if it.result is None]
            if len(open_orders) < before:
                served_at, rest, failures = time.monotonic(), REST_MIN, 0
            idle = time.monotonic() - served_at
            if not any(it.is_held_up for it in open_orders) and idle <= max(self._patience, REST_MAX):
                continue
            number, failures = self._pass_over(number), failures + 1
            for order in open_orders:
                order.is_held_up = False
                if order.refusals >= count:
                    order.result = Rejected(f"no sponsor will endorse the payment: {order.words}")
                elif failures % count == 0 and idle >= self._patience:
                    order.result = Unavailable(f"no sponsor has endorsed the payment in time: {order.words}")
            open_orders = [it for it in open_orders if it.result is None]
            if open_orders and failures % count == 0:
                time.sleep(rest * random.uniform(1, 1.5))
                rest = min(2 * rest, REST_MAX)
        for order in open_orders:
            order.result = Unavailable(f"{order.words}, and the others must be submitted before they grow too old")

    def _pass_over(self, number: int) -> int:
        following = (number + 1) % len(self._sponsors)
        if self._preferred == number:
            self._preferred = following
        return following

    def _offer(self, sponsor: Sponsor, orders: list[Order], wait_max: float) -> float:
        """Asks one sponsor for as many as one request holds. Returns for how long those that it has endorsed keep."""
        try:
            known = self._known.get(sponsor) or self._meet(sponsor)
            first_ms = min(it.earliest_ms for it in orders)
            if (wait := (first_ms - known.now_ms() - LEAD_MS) / 1000) > max(wait_max, REST_MAX):
                raise NodeError(f"the earliest stamp that it or a parent allows is {wait:.0f} s away")
            if wait > 0:
                time.sleep(wait)
            now_ms = known.now_ms()
            due = (it for it in orders if it.earliest_ms <= max(first_ms, now_ms + LEAD_MS))
            if signed := self._sign(due, now_ms):
                answer = self._requests[sponsor].endorse(
                    [it for _, it in signed], lambda body: self._signer.sign_request(known.key, body)
                )
                self._known[sponsor] = Known(known.key, answer.time_ms, time.monotonic(), known.keeps_for)
                for (order, _), result in zip(signed, answer.results, strict=True):
                    order.note(sponsor, result)
            return known.keeps_for
        except NodeError as error:
            # It may have a new key, or be another behind the same address.
            self._known.pop(sponsor, None)
            for order in orders:
                order.note(sponsor, {"code": "refused" if error.is_final else "unavailable", "detail": str(error)})
            return 0

    def _sign(self, orders: Iterable[Order], now_ms: int) -> list[tuple[Order, bytes]]:
        signed: list[tuple[Order, bytes]] = []
        size = 0
        for order in orders:
            try:
                draft = self._signer.draft(order.terms, order.parents, max(now_ms, order.advised_ms))
            except ValueError as error:
                order.result = Rejected(str(error))
                continue
            size += 4 + len(draft)
            if size > REQUEST_BYTES_MAX or len(signed) == REQUEST_DRAFTS_MAX:
                break
            signed.append((order, draft))
        return signed

    def _meet(self, sponsor: Sponsor) -> Known:
        status = sponsor.status()
        if status["network_id"] != self._signer.network_id.hex():
            raise NodeError("it serves a network of another name or owner", 400)
        keeps_for = (status.get("max_clock_error_ms") or MAX_CLOCK_ERROR_MS) / 2000
        return Known(bytes.fromhex(status["key"]), status["time_ms"], time.monotonic(), keeps_for)
