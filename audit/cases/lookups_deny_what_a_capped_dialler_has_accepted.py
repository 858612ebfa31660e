"""W278: A listener calls payments `absent` that its linked dialler has accepted, though that dialler answers its question at once.

The dialler has --max-upload, and accepts a burst. A client looks the IDs up at the listener, 1,000 in each request. There is no
fault. With --control it looks up only the last 100 of each thousand, so that the dialler's budget for replies lasts.
"""

import collections
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Node, id_of, make, need, say, until


def trial() -> int:
    seed = Node("seed", "--no-discovery", listens=True).start()
    listener = Node("listener", "--no-discovery", seed, listens=True).start()
    dialler = Node("dialler", "--no-discovery", listener, "--max-upload", "128KiB").start()
    need(until(lambda: all(it.is_ready() for it in (seed, listener, dialler))), "the nodes are not ready")
    # So the dialler is no stranger.
    first = dialler.pay(make())
    need(until(lambda: seed.holds(first) and listener.get(make()) == 404), "the listener denies nothing")
    time.sleep(3)
    batches = [[make() for _ in range(1000)] for _ in range(6)]
    batches = [[id_of(it) for it in dialler.accepted(batch)] for batch in batches]
    need(sum(map(len, batches)) >= 5000, "the burst was not accepted")

    def look_up(ids: list[str]) -> list[str]:
        body = json.dumps({"ids": ids[-100:] if CONTROL else ids}).encode()
        return [it["state"] for it in listener.json("/v1/lookups", body).get("results", [])]

    states: collections.Counter[int | str] = collections.Counter()
    for _ in range(2):
        for answer in ThreadPoolExecutor(len(batches)).map(look_up, batches):
            states.update(answer)
    need(states, "no lookup was answered")
    say(dict(states), "links of the listener:", len(listener.status()["links"]))
    for node in (dialler, listener, seed):
        node.kill()
    return states["absent"]


denied = sum(trial() for _ in range(3))
print(f"answers of `absent` for payments that a linked peer had accepted: {denied}")
sys.exit(1 if denied else 0)
