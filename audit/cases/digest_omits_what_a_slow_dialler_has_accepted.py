"""W281: A listener's digest and whole listing leave out what a dialler has accepted, though that answers within the promised 2.5 s.

The dialler has been of use before, and has --max-upload. It accepts 40 large payments while its round trip has risen to 1.2 s,
as when other traffic fills a router's buffer. With --control the round trip rises to 0.6 s.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from delay import Line
from harness import CONTROL, Node, make, need, say, until


def trial() -> int:
    seed = Node("seed", "--no-discovery", listens=True).start()
    listener = Node("listener", "--no-discovery", seed, listens=True).start()
    line = Line(lambda: listener.address)
    line.delay_s = 0.01
    dialler = Node("dialler", "--no-discovery", line, "--max-upload", "128KiB").start()
    need(until(lambda: all(it.is_ready() for it in (seed, listener, dialler))), "the nodes are not ready")
    first = dialler.pay(make())
    need(until(lambda: seed.holds(first) and listener.ask("/v1/digest")[0] == 200), "the listener gives no digest")
    time.sleep(3)
    line.delay_s = 0.3 if CONTROL else 0.6
    accepted = 1 + len(dialler.accepted([make(size=30_000) for _ in range(40)]))
    need(accepted == 41, "the payments were not accepted")

    def count_holders() -> tuple[int, float]:
        began = time.time()
        result = listener.json("/v1/lookups?peers=true", json.dumps({"ids": [first]}).encode())["results"][0]
        return result["peers_holding"], time.time() - began

    with ThreadPoolExecutor(3) as pool:
        census = pool.submit(count_holders)
        digest, listing = pool.map(listener.ask, ["/v1/digest", "/v1/admissions?follow=false"])
    holders, took_s = census.result()
    need(holders == 2, "the dialler did not answer in time")
    counts = [json.loads(digest[1]).get("count"), listing[1].count(b"\n") if listing[0] == 200 else None]
    say(f"{accepted} accepted; the dialler answers in {took_s:.1f} s; digest {digest[0]}, listing {listing[0]}, with", counts)
    for node in (dialler, listener, seed):
        node.kill()
    return sum(it is not None and it < accepted for it in counts)


wrong = sum(trial() for _ in range(4))
print(f"digests and whole listings without payments that a linked, answering peer had accepted: {wrong} of 8")
sys.exit(1 if wrong else 0)
