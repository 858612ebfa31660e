"""What the cases about full nodes share: filling small pools, offering a load, and timing its delivery."""

import json
import time
from collections.abc import Callable

from harness import NODES, Node, framed, id_of, make, need, now, say, until

PLAIN = ("--no-discovery",)
SMALL = (*PLAIN, "--max-pool-size", "16MiB")


def fill(full: list[Node]) -> None:
    """Gives every node the same 17.5 MB, so that these are full and nothing is left to cross."""
    need(until(lambda: all(it.is_ready() for it in NODES), 60), "they are not ready")
    filler = [make(size=50_000) for _ in range(350)]
    for at in range(0, len(filler), 10):
        for node in NODES:
            node.ask("/v1/imports", framed(filler[at : at + 10]))
    for node in NODES:
        for at in range(0, len(filler), 50):
            is_done = lambda node=node, at=at: b"busy" not in node.ask("/v1/imports", framed(filler[at : at + 50]))[1] or node in full
            need(until(is_done, 60, 0.5), "an import was refused")
    need(until(lambda: all("largest size" in str(it.status()["busy"]) for it in full)), "the small pools did not fill")
    time.sleep(15)


def offer(origin: Node, far: Node, seconds: int, count: Callable[[int], int], size: int = 400) -> dict[str, int]:
    """Offers `count(step)` payments in each tenth of a second. Returns when each was accepted."""
    began, before, offered = time.time(), far.status()["transactions"], 0
    accepted_at: dict[str, int] = {}
    for step in range(10 * seconds):
        time.sleep(max(0, began + step / 10 - time.time()))
        payments = [make(size=size) for _ in range(count(step))]
        offered += len(payments)
        for at in range(0, len(payments), 200):
            accepted_at.update(dict.fromkeys(map(id_of, origin.accepted(payments[at : at + 200])), now()))
        if step % 200 == 199:
            lacking = before + len(accepted_at) - far.status()["transactions"]
            say(f"accepted {len(accepted_at)} of {offered}; the far node lacks {lacking}; origin ready: {origin.is_ready()}")
    until(lambda: far.status()["transactions"] >= before + len(accepted_at), 30, 0.5)
    return accepted_at


def p99(far: Node, accepted_at: dict[str, int], after_s: int = 0) -> float:
    """Of what was accepted from that second on. What is still missing counts as if it came now."""
    lines = map(json.loads, far.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
    admitted_at = {it["id"]: it["admitted_at_ms"] for it in lines if "id" in it}
    start = min(accepted_at.values()) + 1000 * after_s
    took = sorted((admitted_at.get(id, now()) - at) / 1000 for id, at in accepted_at.items() if at >= start)
    missing, late = sum(id not in admitted_at for id in accepted_at), took[len(took) * 99 // 100]
    print(f"{missing} of {len(accepted_at)} missing 30 s after the last; from second {after_s} on: median {took[len(took) // 2]:.1f} s, p99 {late:.1f} s")
    return late
