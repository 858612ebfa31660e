"""Submit payments to a Tidewire network, and follow what it relays."""

from .digests import comparable_digests
from .errors import NodeError, Outdated, Rejected, TidewireError, Unavailable, Unconfirmed, Voided
from .follower import Follower, Page
from .node import Digest, Gap, Lookup, Node, nodes_from_environment
from .outbox import Outbox
from .signer import Signer
from .sponsor import Endorsements, Sponsor
from .submission import Submission
from .submitter import Submitter
from .transaction import Transaction
from .voids import Void
from .wallet import Wallet

__all__ = [
    "Digest",
    "Endorsements",
    "Follower",
    "Gap",
    "Lookup",
    "Node",
    "NodeError",
    "Outbox",
    "Outdated",
    "Page",
    "Rejected",
    "Signer",
    "Sponsor",
    "Submission",
    "Submitter",
    "TidewireError",
    "Transaction",
    "Unavailable",
    "Unconfirmed",
    "Void",
    "Voided",
    "Wallet",
    "comparable_digests",
    "nodes_from_environment",
]
