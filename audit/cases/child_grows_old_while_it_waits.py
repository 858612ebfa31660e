"""T18: A node that is cut off says `busy` to a new child that came in time, if its stamp grows too old while it waits for its parent.

The parent is with a peer that is frozen for 3 s. With --control the clock may be wrong by more than that.
"""

import signal
import sys
import threading

from harness import CONTROL, Node, make

flags = ["--max-clock-error", "20s" if CONTROL else "2s", "--no-discovery"]
peer = Node("peer", *flags, listens=True).start()
parent = peer.pay(make())
peer.process.send_signal(signal.SIGSTOP)
node = Node("cut off", *flags).as_if_told().start(peer)
threading.Timer(3, peer.process.send_signal, [signal.SIGCONT]).start()
answer = node.json("/v1/transactions", make([parent]))
print(answer)
sys.exit(0 if answer.get("code") in ("accepted", "missing_parents") else 1)
