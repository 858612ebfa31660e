"""L84: The guide has a payer drop its copy once `peers_holding` is 1, but that peer has not synced the payment.

Two nodes lose power just after that answer, which cuts each segment of the peer back to its last sync. The origin's disk does not come
back. The payments that the payer was told to drop must still exist. With --control the peer is only killed.
"""

import json
import os
import shutil
import signal
import sys

from harness import CONTROL, NODES, ROOT, Node, compile_library, id_of, make, need, until

library = compile_library("synced_sizes")

peer = Node("peer", "--no-discovery", listens=True)
peer.environment.update(LD_PRELOAD=library, SYNCED_SIZES=str(ROOT / "syncs"))
origin = Node("origin", "--no-discovery", peer.start()).start()
need(until(lambda: origin.is_ready() and peer.is_ready()))
ids = [id_of(it) for it in origin.accept([make() for _ in range(100)])]
need(until(lambda: peer.status()["transactions"] == len(ids)))
question = json.dumps({"ids": ids}).encode()
dropped = [it["id"] for it in origin.json("/v1/lookups?peers=true", question)["results"] if it["peers_holding"]]

for it in NODES:
    it.process.send_signal(signal.SIGSTOP)
for it in NODES:
    it.kill()
shutil.rmtree(origin.folder)
synced = {int(inode): int(size) for inode, size in map(str.split, (ROOT / "syncs").read_text().splitlines())}
for segment in () if CONTROL else peer.segments():
    os.truncate(segment, min(segment.stat().st_size, synced.get(segment.stat().st_ino, 0)))
peer.start(), origin.start()
until(lambda: origin.get(make()) == 404, 45, 0.2)
answers = [origin.get(it) for it in dropped]
print(f"of {len(dropped)} payments that the payer was told to drop, {answers.count(404)} get 404; gone: {len(dropped) - answers.count(200)}")
sys.exit(1 if set(answers) - {200} else 0)
