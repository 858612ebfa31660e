"""L1250: A node of 0.2.1 is retired, whose folder has no pledge. The import must be complete if a peer had everything, must
object to what has expired unconfirmed, and must notice a pool that has gone back since a clean stop.
"""

import os
import shutil
import sys
import time

from harness import ROOT, Node, make, need, say, until
from importing import run_import

FLAGS, EARLIER = ["--ttl", "10s", "--max-clock-error", "2s", "--no-discovery"], os.environ["TIDEWIRE_0_2_1"]
peer = Node("peer", *FLAGS, listens=True).start()
sound, cut_off, rolled_back = nodes = [Node(it, *FLAGS, peer, program=EARLIER).start() for it in ("sound", "cut", "back")]
need(until(lambda: all(it.is_ready() for it in nodes)))
first = sound.pay(make())
need(until(lambda: peer.holds(first)))
time.sleep(2)
[it.stop() for it in (sound, rolled_back)]
shutil.copytree(rolled_back.pool, ROOT / "snapshot")
need(until(rolled_back.start().is_ready))
rolled_back.pay(make())
rolled_back.stop()
shutil.rmtree(rolled_back.pool)
(ROOT / "snapshot").rename(rolled_back.pool)
peer.stop()
lost = cut_off.pay(make())
time.sleep(2)
cut_off.stop()
time.sleep(12)

peer.start()
statuses = [run_import(it.folder, peer, "--clock-is-right")[0] for it in nodes]
statuses.append(run_import(cut_off.folder, peer, "--clock-is-right", "--dead-letters", ROOT / "saved")[0])
say("the imports end with", statuses)
sys.exit(int(statuses != [0, 1, 3, 0] or lost not in (ROOT / "saved").read_text()))
