"""W1216: A gateway is cut off for longer than a lifetime, with far more than its pledge can list, and goes on accepting while
its peer catches up. What the peer gets must hardly ever become a dead letter, and all else must.
"""

import json
import subprocess
import sys
import threading
import time
import urllib.request

from harness import BINARY, Node, Proxy, id_of, make, need, say, until

FLAGS, LIFE_S = ["--ttl", "40s", "--max-clock-error", "2s", "--no-discovery"], 42
peer, is_cut, is_over = Node("peer", *FLAGS, listens=True).start(), threading.Event(), threading.Event()
line = Proxy(lambda: None if is_cut.is_set() else peer.address)
node = Node("gateway", *FLAGS, "--max-pool-size", "4GiB", "--max-upload", "2500kB", line).start()
need(until(node.is_ready))
accepted: set[str] = set()
delivered: set[str] = set()


def pay() -> None:
    while not is_over.wait(0.1):
        accepted.update(map(id_of, node.accepted([make() for _ in range(300)])))


def follow() -> None:
    with urllib.request.urlopen(f"http://{peer.api}/v1/admissions") as lines:
        for line in lines:
            delivered.add(json.loads(line).get("id") if line.strip() else "")


is_cut.set()
line.close()
for work in (pay, follow):
    threading.Thread(target=work, daemon=True).start()
time.sleep(LIFE_S + 5)
is_cut.clear()
time.sleep(25)
is_over.set()
time.sleep(LIFE_S + 6)
letters = set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
needless, lost = letters & delivered, accepted - delivered - letters
say(f"of {len(accepted)}, the peer got {len(accepted & delivered)}; {len(needless)} of those are letters, and {len(lost)} others are not")
need(len(accepted) > 100_000, "too few were accepted")
sys.exit(int(bool(lost) or len(needless) > len(accepted) / 20))
