"""Following what nodes admit, from node to node. A cursor is good at every node, so a move skips nothing."""

from __future__ import annotations

import binascii
import contextlib
import itertools
import json
import logging
import math
import random
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Literal

from .errors import NodeError, Rejected, Unavailable
from .node import DIGEST_TIMEOUT, TIMEOUT, Gap, Json, Node, as_gaps, as_nodes
from .transaction import Transaction
from .voids import Void, as_voids

log = logging.getLogger("tidewire")

# About 90 MB, and over a minute of the peak. A move repeats seconds.
REMEMBERED_MAX = 500_000
GLANCE_TIMEOUT = 1.5
MARGIN_MIN = 0.02
# How much faster than this machine's a node's clock may run.
CLOCK_RATE_MAX = 1.001
BACKLOG_MIN = 500
LISTING_REST, LISTING_REST_AT_A_LIMIT = 60.0, 5.0


@dataclass(frozen=True)
class Page:
    """Book its transactions and save its cursor together, or not at all."""

    transactions: list[Transaction]
    cursor: str
    may_have_missed: bool
    """Payments may have expired before the follower read them."""
    voids: tuple[Void, ...] = ()
    """All that a node has last named. They may cover payments of earlier pages, and of this one."""


class Follower:
    """Iterates over pages of transactions, parents first. It drops repeats of the last 500,000 that it has given.

    - `after` is a saved cursor. Without one it begins at `start`: `"now"`, milliseconds since 1970, or else the pool's start.
    - `shard=(i, n)` keeps the share of worker `i` of `n`, which `shard_by` divides by ID or by key.
    - `keys` keeps the transactions to which the network's rule gives one of those keys.
    - With `follow=False` it ends at the end of a node that has caught up.
    - With `gaps=True` too, that node may lack something in some ranges of stamps. The attribute `gaps` then has those.

    It raises `Rejected` if every node finds fault with the request, and `Unavailable` if none has served for `patience` seconds.
    """

    def __init__(
        self,
        nodes: Sequence[Node | str],
        *,
        after: str | None = None,
        start: Literal["now"] | int | None = None,
        shard: tuple[int, int] | None = None,
        shard_by: Literal["id", "key"] | None = None,
        keys: Collection[bytes] | None = None,
        follow: bool = True,
        gaps: bool = False,
        patience: float = 30,
    ) -> None:
        self._nodes = as_nodes(nodes)
        self._cursor, self._start, self._follow, self._patience = after, start, follow, patience
        self._takes_gaps = gaps and not follow
        self.gaps: tuple[Gap, ...] = ()
        key_size, *other_sizes = {len(key) for key in keys or ()} or [None]
        if other_sizes:
            raise ValueError("the keys are not all of one size")
        self._filter = {"shard": "{}/{}".format(*shard) if shard else None, "shard_by": shard_by, "key_size": key_size}
        self._keys = None if keys is None else b"".join(keys)
        self._given: set[str] = set()
        self._given_in_order: deque[str] = deque()
        self._made_at = self._whole_at = self._glance_at = self._warn_at = self._may_list_at = time.monotonic()
        self._has_backlog = self._had_more = False
        self._first_page_took = 0.0
        self._voids: tuple[Void, ...] = ()

    def begin_now(self) -> str:
        """Has a node fix the start during this call, and returns that cursor. Call it before iterating.

        The follower then gives nothing that the node had admitted before the call, and all that it admits after it.
        """
        deadline = time.monotonic() + self._patience
        while True:
            troubles = []
            for _ in range(len(self._nodes)):
                try:
                    cursor: str = self._page({"from": "now"})["next"]
                except NodeError as error:
                    troubles.append(error)
                    self._nodes.append(self._nodes.pop(0))
                else:
                    self._cursor = cursor
                    return cursor
            if all(it.is_final for it in troubles):
                raise Rejected(str(troubles[0]))
            if time.monotonic() >= deadline:
                raise Unavailable(f"no node has served in time: {troubles[0]}")
            time.sleep(1)

    def __iter__(self) -> Iterator[Page]:
        failing_since: float | None = None
        tried: set[Node] = set()
        is_at_end, has_listed, misses, refusals = False, False, 0, 0
        while True:
            tried.add(self._nodes[0])
            try:
                # Behind a load balancer the next node may be cut off, so it waits only once a sound one has given all.
                is_listing = is_at_end and not self._follow and not has_listed
                read = partial(self._list, False) if is_listing else partial(self._read, is_at_end and self._follow)
                page = despite_a_limit(read) if is_listing or has_listed else read()
                taken = self._take(page)
            except NodeError as error:
                refusals = refusals + 1 if error.is_final else 0
                if refusals == len(self._nodes):
                    raise Rejected(str(error)) from None
                self._warn(trouble := str(error))
                self._nodes.append(self._nodes.pop(0))
                # A balancer that takes turns may give each page to a sound node, and each listing to one that is cut off.
                is_at_end = is_listing and error.status == 503 and random.random() < 0.5
                has_listed, is_served, misses = False, False, misses + 1
            else:
                given_at = time.monotonic()
                yield taken
                failing_since = failing_since and failing_since + time.monotonic() - given_at
                refusals, trouble = 0, f"{self._nodes[0].url} has not caught up"
                is_at_end = not page["more"] and not page["behind" if self._takes_gaps else "partial"]
                is_listing_lost = has_listed and page["partial"]
                has_listed = (has_listed or is_listing) and not page["partial"]
                if is_at_end and not self._follow:
                    # A node checks an empty page with its peers, but not always one that has admissions.
                    is_checked = has_listed or not (page["admissions"] or page.get("had_admissions"))
                    if page["is_whole"] if is_listing else is_checked and not page["partial"]:
                        self.gaps = as_gaps(page.get("gaps", ()))
                        return
                    continue
                is_fruitless = page["partial"] and not page["admissions"]
                # A node that lacks something is still better than none, unless the end is wanted.
                is_served = self._follow or (page["more"] and not is_fruitless)
                misses = misses + 1 if is_fruitless else 0
                self._prefer_a_better_node(page)
                # It lists again at once, or a balancer of three could give each page after a listing to the same node.
                is_at_end = is_at_end or is_listing_lost
            failing_since, tried = (None, set()) if is_served else (failing_since or time.monotonic(), tried)
            # A silent node takes a while, so the patience may be over before the next has been asked.
            if failing_since and time.monotonic() - failing_since >= self._patience and self._nodes[0] in tried:
                raise Unavailable(f"no node that has caught up has served in time: {trouble}")
            # The first rests are short, since a load balancer may have a better node for the next request.
            time.sleep(min(1, 0.02 * misses**2))

    def _read(self, wait: bool) -> Json:
        """A page takes round trips, so far from its node a follower would never work off a backlog by pages alone."""
        has_backlog, self._has_backlog = self._has_backlog, False
        if has_backlog and time.monotonic() >= self._may_list_at:
            try:
                listing = despite_a_limit(partial(self._list, True))
                if listing["behind"] and not listing["admissions"]:
                    self._may_list_at = time.monotonic() + LISTING_REST_AT_A_LIMIT
                return listing
            except NodeError as error:
                # A proxy may pass only pages, and so may a limit on streams.
                self._may_list_at = time.monotonic() + (LISTING_REST_AT_A_LIMIT if error.status == 429 else LISTING_REST)
        page = self._next_page(wait)
        # A filter leaves few in each page, however long the backlog is.
        has_more = page["more"] and not page["partial"]
        self._has_backlog = has_more and (self._had_more or len(page["admissions"]) >= BACKLOG_MIN)
        self._had_more = has_more
        return page

    def _next_page(self, wait: bool) -> Json:
        if self._cursor:
            return self._page({"after": self._cursor, "wait": "5s" if wait else None})
        if self._start != "now":
            return self._page({"from": self._start})
        return self._first_page_from_now()

    def _first_page_from_now(self) -> Json:
        """Starts when the follower was made. It asks for more, since the request takes time, and leaves out what is too early."""
        while True:
            ago = (asked_at := time.monotonic()) - self._made_at
            margin = MARGIN_MIN + 1.5 * self._first_page_took
            page = self._page({"from": f"now-{on_a_nodes_clock(ago + margin)}"})
            self._first_page_took = took = time.monotonic() - asked_at
            if took <= margin:
                break
        start_ms = page.get("time_ms", 0) - on_a_nodes_clock(ago + took)
        wanted = itertools.dropwhile(lambda it: it.get("admitted_at_ms", start_ms) < start_ms, page["admissions"])
        return {**page, "admissions": list(wanted), "had_admissions": bool(page["admissions"])}

    def _page(self, place: Json) -> Json:
        return self._nodes[0].request(
            "/v1/admissions/page", "next", {"bodies": True, **self._filter, **place}, self._keys
        )

    def _list(self, in_part: bool) -> Json:
        """A whole listing is checked with the node's peers. A part says nothing of the end, so a page follows it."""
        manner = {"follow": False, "partial": in_part, "bodies": True, "portable": True, "heartbeats": True}
        query = {**manner, **self._filter, "after": self._cursor, "gaps": (self._takes_gaps and not in_part) or None}
        timeout = DIGEST_TIMEOUT if query["gaps"] else TIMEOUT
        text = self._nodes[0].download("/v1/admissions", query, self._keys, timeout, in_part=in_part)
        lines = lines_of(self._nodes[0], text)
        if not (lines or in_part) or (query["gaps"] and "gaps" not in lines[-1]):
            raise NodeError(f"{self._nodes[0].url}: the listing was broken off")
        heartbeats = [it for it in lines if "id" not in it]
        return {
            "gaps": lines[-1]["gaps"] if query["gaps"] else (),
            # A proxy may end an answer properly that the node has broken off. Without a last line, a page has to show the end.
            "is_whole": bool(lines) and ("gaps" in lines[-1] or "end" in lines[-1]),
            "admissions": [it for it in lines if "id" in it],
            "next": next((it["cursor"] for it in reversed(lines) if "cursor" in it), self._cursor),
            "overdue": any(it.get("overdue") for it in heartbeats),
            "more": in_part,
            "voids": next((it["voids"] for it in reversed(heartbeats) if "voids" in it), ()),
            **{flag: in_part and any(it.get(flag) for it in heartbeats) for flag in ("partial", "behind")},
        }

    def _take(self, page: Json) -> Page:
        """Takes all of it, or none."""
        new = {it["id"]: self._checked(it) for it in page["admissions"] if it["id"] not in self._given}
        if page.get("overdue"):
            log.warning("WARNING: the follower has been behind what was expiring, so payments may have expired unread")
        self._given.update(new)
        self._given_in_order.extend(new)
        for _ in range(len(self._given) - REMEMBERED_MAX):
            self._given.remove(self._given_in_order.popleft())
        self._cursor = page["next"]
        # A stream names them only when they change.
        self._voids = as_voids(page.get("voids", ())) or self._voids
        return Page(list(new.values()), page["next"], bool(page.get("overdue")), self._voids)

    def _checked(self, admission: Json) -> Transaction:
        try:
            if (transaction := Transaction(binascii.a2b_base64(admission["body"]))).id == admission["id"]:
                return transaction
        except (ValueError, KeyError):
            pass
        raise NodeError(f"{self._nodes[0].url}: the bytes served as {admission['id']} do not match it")

    def _prefer_a_better_node(self, page: Json) -> None:
        """One that lacks something may still give a part of the traffic, so a full page does not show that all is well."""
        began = time.monotonic()
        if not page["partial"]:
            self._whole_at = began
        elif began - self._whole_at >= 30:
            self._warn(f"WARNING: {self._nodes[0].url} has not caught up. What it lacks may expire unread")
        if not page["partial"] or began < self._glance_at:
            return
        for place, node in enumerate(self._nodes[1:], 1):
            with contextlib.suppress(NodeError):
                if glance(node) < lack(page):
                    self._warn(f"{self._nodes[0].url} has not caught up, so {node.url} is followed")
                    self._nodes.insert(0, self._nodes.pop(place))
                    break
        # A node that has frozen is slow to ask, and that must not take all the time.
        self._glance_at = began + 2 + 3 * (time.monotonic() - began)

    def _warn(self, words: str) -> None:
        if time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + 5
            log.warning(words)


def despite_a_limit(read: Callable[[], Json]) -> Json:
    """For a read that follows another at once, which may have used up the customer's allowance."""
    try:
        return read()
    except NodeError as error:
        if error.status != 429:
            raise
        time.sleep(min(error.retry_after, LISTING_REST_AT_A_LIMIT))
    return read()


def lines_of(node: Node, text: bytes) -> list[Json]:
    """As one array, since a call of the parser costs as much as a line."""
    with contextlib.suppress(ValueError):
        lines: list[Json] = json.loads(b"[%b]" % text.removesuffix(b"\n").replace(b"\n", b","))
        if all(isinstance(it, dict) for it in lines):
            return lines
    raise NodeError(f"{node.url}: the answer is not a Tidewire node's")


def glance(node: Node) -> int:
    """What a node says that it lacks. An empty page waits for its slowest peer, and an empty listing does not."""
    try:
        query = {"from": "now", "follow": False, "partial": True, "heartbeats": True}
        return max(map(lack, lines_of(node, node.download("/v1/admissions", query, None, GLANCE_TIMEOUT))), default=2)
    except NodeError as error:
        # A proxy may pass only pages.
        if not error.status:
            raise
        return lack(node.request("/v1/admissions/page", "next", {"from": "now"}, timeout=GLANCE_TIMEOUT))


def on_a_nodes_clock(seconds: float) -> int:
    """The most milliseconds that a node can count in that time."""
    return math.ceil(1000 * seconds * CLOCK_RATE_MAX)


def lack(page: Json) -> int:
    """0 if the node has caught up, 1 if it may lack some stamps, and 2 if it is cut off, full or catching up."""
    return int(page.get("partial", False)) + int(page.get("behind", False))
