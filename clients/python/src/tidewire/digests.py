"""Digests of several nodes that can be compared."""

from __future__ import annotations

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from .errors import Unavailable
from .node import Digest, Gap, Node, as_nodes

# The second round mostly agrees. It does not if a node has found another gap since the first.
ROUNDS_MAX = 4


def comparable_digests(nodes: Sequence[Node | str], from_ms: int, to_ms: int) -> list[Digest]:
    """Each node's digest. All leave out the same gaps: the ranges in which any of the nodes may lack something.

    Nodes whose digests are equal hold the same transactions with all other stamps. It raises `NodeError` if one gives none.
    """
    asked, left_out = as_nodes(nodes), set[Gap]()
    with ThreadPoolExecutor() as pool:
        for _ in range(ROUNDS_MAX):
            digests = list(pool.map(lambda it: it.digest(from_ms, to_ms, gaps=True, without=left_out), asked))
            if len({it.gaps for it in digests}) == 1:
                return digests
            left_out.update(*(it.gaps for it in digests))
    raise Unavailable("the nodes' gaps keep changing")
