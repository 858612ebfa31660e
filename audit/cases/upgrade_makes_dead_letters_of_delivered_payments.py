"""W572: A node of $TIDEWIRE_0_2_1 is stopped with one payment that no peer has, and started as this release a few seconds later.
Its peer's payments have expired meanwhile. None of those may become a dead letter.

With --cut its own payment expires before the peer is back, and has to become one.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, Node, id_of, make, need, say, until

OLD: str = os.environ["TIDEWIRE_0_2_1"]
FLAGS, LIFE_S, IS_CUT = ("--no-discovery", "--ttl", "20s", "--max-clock-error", "2s"), 22, "--cut" in sys.argv
peer = Node("peer", *FLAGS, listens=True, program=OLD).start()
node = Node("node", *FLAGS, peer, program=OLD).start()
need(until(node.is_ready))
expires_at, theirs = time.time() + LIFE_S, peer.accept([make() for _ in range(100)])
need(until(lambda: all(map(node.holds, theirs))), "the payments did not spread")
time.sleep(max(0, expires_at - 6 - time.time()))
peer.stop()
own = node.pay(make())
need(node.stop() == 0 and node.recorded("unbroadcast"), "the stop left no unconfirmed submission")

time.sleep(max(0, expires_at + 1 - time.time()))
node.program = BINARY
node.start()
time.sleep(LIFE_S if IS_CUT else 0)
peer.start()
time.sleep(LIFE_S + 5)
letters = subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split()
say(len(set(letters) & set(map(id_of, theirs))), "of the peer's are dead letters; its own is one:", own in letters)
sys.exit(int(letters != [own] * IS_CUT))
