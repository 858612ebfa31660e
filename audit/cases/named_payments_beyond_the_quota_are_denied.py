"""W293: a node says of payments that they exist, on its dialler's proof, and denies them once that dialler has crashed.

The dialler has --max-upload, and accepts 1,500 payments. A client asks the listener for each, and is told "it exists". Then the
dialler is killed. With --control the client asks for only 400.
"""

import collections
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, NODES, Node, id_of, make, need, say, until

seed = Node("seed", "--no-discovery", listens=True).start()
listener = Node("listener", "--no-discovery", seed, listens=True).start()
dialler = Node("dialler", "--no-discovery", listener, "--max-upload", "256KiB").start()
need(until(lambda: all(it.is_ready() for it in NODES)), "the nodes are not ready")
first = dialler.pay(make())
need(until(lambda: seed.holds(first) and listener.get(make()) == 404), "the listener denies nothing")
time.sleep(3)
batches = [[make(size=4000) for _ in range(750)] for _ in range(2)]
ids = [id_of(it) for batch in batches for it in dialler.accepted(batch)]
need(len(ids) == 1500, "the burst was not accepted")
asked = ids[-400:] if CONTROL else ids[-1000:]
answers = list(ThreadPoolExecutor(500).map(lambda id: listener.ask(f"/v1/transactions/{id}"), asked))
existing = [id for id, (_, body) in zip(asked, answers) if b"it exists" in body]
say(f"of {len(asked)}, the listener says that {len(existing)} exist;", dict(collections.Counter(it[0] for it in answers)))
need(len(existing) > 0.8 * len(asked), "too few were proven to exist")
time.sleep(1)
dialler.kill()
denied: set[str] = set()


def look() -> set[str]:
    results = listener.json("/v1/lookups", json.dumps({"ids": existing}).encode()).get("results", [])
    denied.update(it["id"] for it in results if it["state"] == "absent")
    return denied


until(look, 45, 0.5)
say("missing by its status:", listener.status()["missing"], "; a GET of one that is denied:", denied and listener.get(min(denied)))
dialler.start()
need(all(dialler.get(id) == 200 for id in list(denied)[:20]), "the dialler has lost them")
print(f"payments that were said to exist, and then to be absent: {len(denied)} of {len(existing)}")
sys.exit(1 if denied else 0)
