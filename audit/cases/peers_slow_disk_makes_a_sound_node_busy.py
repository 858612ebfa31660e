"""T254: A sound node on an idle line takes 1,000 payments a second. One client has once asked for `until=relayed`. When its peers'
syncs turn slow, their receipts wait for their disks, and the node takes that for a thin uplink and refuses payments.

With --control nobody has asked for `until=relayed`. SYNC_MS, SLOW and SOUND set the delay and the numbers of peers.
"""

import collections
import os
import sys
import time

from harness import CONTROL, NODES, ROOT, Node, compile_library, make, need, say, until

SLOW, SOUND, RATE = (int(os.environ.get(*it)) for it in (("SLOW", 1), ("SOUND", 0), ("RATE", 1000)))
for number in range(SLOW + SOUND):
    peer = Node("peer", "--no-discovery", *NODES, listens=True)
    if number < SLOW:
        peer.environment |= {"LD_PRELOAD": compile_library("slower_syncs"), "SLOW_SYNCS": f"{ROOT}/slow", "SYNC_MS": os.environ.get("SYNC_MS", "2000")}
    peer.start()
origin = Node("origin", "--no-discovery", *NODES).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(3)
need(origin.json("/v1/transactions" + ("" if CONTROL else "?until=relayed"), make())["code"] == "accepted")

codes: collections.Counter[str] = collections.Counter()
began, reasons = time.time(), set()
for step in range(500):
    time.sleep(max(0, began + step / 10 - time.time()))
    if step == 100:
        need(not codes["busy"], "it was busy before the fault")
        codes.clear()
        (ROOT / "slow").touch()
    codes.update(origin.batch([make() for _ in range(RATE // 10)]))
    reasons.add(origin.status()["busy"])
say(dict(codes), reasons - {None}, "its first peer lacks", origin.status()["transactions"] - NODES[0].status()["transactions"])
sys.exit(int(codes["busy"] > 0.01 * codes.total()))
