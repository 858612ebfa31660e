"""T1472. A sponsor is killed and restarted while one peer of its node is paused. That node has another peer, and
accepts payments, but is not `caught_up`. Wallets are to wait 1 s at most, as with 0.3.0. They waited for about 10 s.

In the control no peer is paused.
"""

import signal
import sys
import time

from harness import CONTROL, Node, need, now, say, until
from sponsoring import OWNER, Sponsor, draft

FLAGS = ["--owner", OWNER, "--no-discovery"]
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer, listens=True).start()
Node("other", *FLAGS, node).start()
need(until(node.is_ready))
bank = Sponsor("bank").start(node.api)
node.pay(bank.one_payment())
bank.kill()
if not CONTROL:
    peer.process.send_signal(signal.SIGSTOP)
time.sleep(4)
began = time.time()
bank.start(node.api)
need(until(lambda: bank.endorse([draft(now() + 1500)]), 60, 0.1), "it never endorses")
say(f"it endorses after {(waited := time.time() - began):.1f} s")
sys.exit(int(waited > 6))
