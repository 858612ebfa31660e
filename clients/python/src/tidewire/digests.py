"""Digests of several nodes that can be compared."""

from __future__ import annotations

import math
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor

from .errors import Unavailable
from .node import Digest, Gap, Node, as_nodes

# The second round mostly agrees. It does not if a node has found another gap since the first.
ROUNDS_MAX = 4
# A node takes no more.
EXCEPT_MAX = 128


def comparable_digests(nodes: Sequence[Node | str], from_ms: int, to_ms: int) -> list[Digest]:
    """Each node's digest. All leave out the same gaps: the ranges in which any of the nodes may lack something.

    Nodes whose digests are equal hold the same transactions with all other stamps. It raises `NodeError` if one gives none.
    """
    asked, left_out = as_nodes(nodes), set[Gap]()
    with ThreadPoolExecutor() as pool:
        for _ in range(ROUNDS_MAX):
            digests = list(pool.map(lambda it: it.digest(from_ms, to_ms, gaps=True, without=cover(left_out)), asked))
            if len({it.gaps for it in digests}) == 1:
                return digests
            left_out.update(*(it.gaps for it in digests))
    raise Unavailable("the nodes' gaps keep changing")


def cover(ranges: Collection[Gap]) -> list[Gap]:
    """As few ranges as a node takes, which have all of these. The widest spaces between them stay."""
    if not ranges:
        return []
    ordered, spaces = sorted(ranges, key=lambda it: it.from_ms), []
    end_ms: float = ordered[0].from_ms
    for gap in ordered:
        if gap.from_ms > end_ms:
            spaces.append((int(end_ms), gap.from_ms))
        end_ms = max(end_ms, math.inf if gap.to_ms is None else gap.to_ms)
    spaces = sorted(sorted(spaces, key=lambda it: it[0] - it[1])[: EXCEPT_MAX - 1])
    starts = [ordered[0].from_ms, *(to_ms for _, to_ms in spaces)]
    return list(map(Gap, starts, [*(from_ms for from_ms, _ in spaces), None if end_ms == math.inf else int(end_ms)]))
