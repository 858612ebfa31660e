"""L1202: A node accepts payments while its peer is down. The peer comes back shortly before they expire, with a clock that is 9 s ahead, well
within `max-clock-error`. So it does not take the oldest. The node is then restarted cleanly. Its handover leaves those out, but strikes them
from the pledge all the same. They expire having reached nobody, and with no log, counter or dead letter.

In the control the node is not restarted. With --right the peer's clock is right, which keeps the promise too.
"""

import json
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS, LIFE_S = ["--ttl", "30s", "--max-clock-error", "20s"], 50
peer = Node("peer", *FLAGS, listens=True).set_clock_error(0 if "--right" in sys.argv else 9000).start()
node = Node("node", *FLAGS, peer).start()
need(until(node.is_ready))
peer.stop()
began, ids, delivered = time.time(), [], set[str]()
while time.time() < began + 20:
    ids.append(node.pay(make()))
    time.sleep(0.1)


def follow() -> None:
    while True:
        lines = peer.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()
        delivered.update(json.loads(it).get("id") for it in lines if it)
        time.sleep(0.05)


time.sleep(began + LIFE_S - 5 - time.time())
peer.start()
threading.Thread(target=follow, daemon=True).start()
need(until(lambda: node.status()["links"], 12), "they did not link in time")
time.sleep(0.5)
if not CONTROL:
    need(node.stop() == 0 and node.has_handed_over(), "the handover did not end")
    node.start()
time.sleep(began + LIFE_S + 26 - time.time())

letters = set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
lost = set(ids) - delivered - letters
say(f"of {len(ids)}, the peer has had {len(delivered.intersection(ids))}, {len(letters)} are dead letters, and {len(lost)} are neither")
sys.exit(int(bool(lost)))
