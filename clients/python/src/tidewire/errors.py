"""What can go wrong, sorted by what the caller may conclude."""

from .transaction import Transaction


class TidewireError(Exception):
    """Any error of this package."""


class Rejected(TidewireError):
    """The nodes find fault with the request or the token. A rejected payment will not spread."""


class Unavailable(TidewireError):
    """No node has served in time. No payment was sent."""


class Unconfirmed(TidewireError):
    """The payment may spread or may not. It is safe to submit the same `transaction` again."""

    transaction: Transaction


class Outdated(Unconfirmed):
    """Its stamp, or a lost ancestor's, has grown too old, so only a new `submit` can get the payment through.

    The old transaction spreads too if a node that is out of reach holds it.
    """


class Misdated(Outdated):
    """For a wallet: each node that was reached has refused the stamp of a fresh endorsement, and none can hold it."""


class Voided(TidewireError):
    """Its sponsor's grant is void, so it spreads no further. A ledger may have seen it, so keep its serial number in a new one."""

    transaction: Transaction


class NodeError(TidewireError):
    """One node has refused one request, or has not answered it."""

    def __init__(self, detail: str, status: int | None = None, retry_after: float = 0) -> None:
        super().__init__(detail)
        self.status = status
        self.retry_after = retry_after

    @property
    def is_final(self) -> bool:
        """A node says 503 whenever it has to catch up, and a proxy may say 404 while it has no node."""
        return self.status in (400, 401, 403, 405)
