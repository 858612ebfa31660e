"""L34: A peer promises to keep a stopping node's pool, and then finds damage, which its slow disk takes seconds to mend.

The node's other peer, which it was waiting for, goes away meanwhile. The node logs that its pool "may be removed".
Control: with no damage, the all-clear is given and true.
"""

import signal
import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

slow = ROOT / "slow"
peer, other = Node("peer", listens=True), Node("other", listens=True).start()
peer.environment.update(LD_PRELOAD=compile_library("slow_syncs"), SLOW_SYNCS=str(slow))
node = Node("node").start(peer.start(), other)
has_both = lambda: node.status()["peers"]["outbound"] == 2
need(until(has_both), "the node did not link")
other.process.send_signal(signal.SIGSTOP)
payments = node.accept([make() for _ in range(100)])
need(until(lambda: all(map(peer.holds_on_disk, payments))), "the peer did not write them")
# Or it would serve them from memory.
peer.kill()
peer.start()
need(until(lambda: peer.status()["peers"]["inbound"] and has_both(), 5), "the node did not link again")

node.process.terminate()
time.sleep(1.5)
slow.touch()
for payment in [] if CONTROL else payments[40:60]:
    peer.damage(payment)
need(peer.holds(payments[50]) == CONTROL, "the peer did not find the damage")
time.sleep(1)
other.kill()
node.process.wait()
is_cleared = "may be removed" in node.log.read_text()
need(is_cleared or not CONTROL, "there was no all-clear")
slow.unlink()
peer.kill()
peer.start()
lacking = sum(not peer.holds(it) for it in payments)
say(f"the stop gave {'an' if is_cleared else 'no'} all-clear, and the peer lacks {lacking} of {len(payments)} payments")
sys.exit(1 if is_cleared and lacking else 0)
