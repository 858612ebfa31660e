"""Submit payments to a Tidewire network, and follow what it relays."""

from .errors import NodeError, Outdated, Rejected, TidewireError, Unavailable, Unconfirmed
from .follower import Follower, Page
from .node import Lookup, Node, nodes_from_environment
from .outbox import Outbox
from .submitter import Submission, Submitter
from .transaction import Transaction

__all__ = [
    "Follower",
    "Lookup",
    "Node",
    "NodeError",
    "Outbox",
    "Outdated",
    "Page",
    "Rejected",
    "Submission",
    "Submitter",
    "TidewireError",
    "Transaction",
    "Unavailable",
    "Unconfirmed",
    "nodes_from_environment",
]
