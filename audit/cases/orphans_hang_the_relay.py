"""H3: One inbound stranger stops a listener's relay thread with one message of under 1 kB.

It sends orphans that each name 32 parents which the node holds and the same 32 which it lacks, and then those 32,
the newest first. For each of them `Intake::release_orphans` looks up all 64 parents of every orphan again, and files
it anew.

With --control the same 32 come oldest first. It fails if the node does not answer for over 4 s.
"""

import sys
import threading
import time

from harness import CONTROL, Node, id_of, make, now, say, until
from peer import PULL, Peer

Node.timeout_s = 120

count = 8000
honest = Node("node", listens=True).start()
victim = Node("node", honest, listens=True).start()
assert until(victim.is_ready, 20)

# Ordinary traffic, enough to fill one segment, as 25 s of the peak do.
history = []
while len(history) < 170_000:
    txs = [make(payload=100) for _ in range(1000)]
    history += [id_of(tx) for tx, code in zip(txs, victim.batch(txs)) if code == "accepted"]
assert until(lambda: honest.status()["transactions"] >= len(history), 60)
time.sleep(3)

stranger, stamp = Peer(victim, wants=[PULL]), now()
bait = stamp // 64 - 5000
assert stranger.deliver([make(payload=60_000) for _ in range(285)], bait), "it earns its share of the orphans' room"
lacking = sorted((make(created=stamp, payload=8) for _ in range(32)), key=id_of, reverse=not CONTROL)
parents = history[:128_000:4000] + [id_of(it) for it in lacking]
assert stranger.deliver([make(parents, created=stamp, payload=8) for _ in range(count)], bait)
time.sleep(0.5)
before = victim.status()
say(
    f"the stranger has sent {stranger.sent / 1e6:.0f} MB, of which {before['orphan_bytes'] / 1e6:.0f} MB wait as orphans"
)

stranger.deliver(lacking, bait)
began, answers, longest = time.time(), [], 0


def watch():
    while True:
        answers.append((victim.submit(make(payload=8)), honest.status().get("peers", {}).get("inbound")))
        time.sleep(0.2)


threading.Thread(target=watch, daemon=True).start()
while time.time() - began < 120:
    asked = time.time()
    status = victim.status()
    longest = max(longest, time.time() - asked)
    if status.get("orphan_bytes") == 0:
        break
codes = [code for code, _ in answers]
say(f"/v1/status waited {longest:.1f} s; the orphans were admitted after {time.time() - began:.1f} s")
say(f"clients meanwhile heard { {it: codes.count(it) for it in set(codes)} }; not_ready: {status.get('not_ready')}")
say("the honest peer cut its link:", any(links == 0 for _, links in answers))
sys.exit(longest > 4)
