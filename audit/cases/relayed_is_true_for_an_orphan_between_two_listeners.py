"""L98: Two listeners have each dialled the other, as they do by default. A payer waits with until=relayed for a child whose parent the
peer is still fetching, and the peer is paused for two seconds. No link ends. `relayed` is true, though the peer has not admitted
the child. The origin dies with its disk, and it is nowhere.

With --control only one of the two dials. With --slow-disk the peer is not paused, but each of its syncs takes a second.
"""

import shutil
import signal
import sys
import threading
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

origin = Node("origin", "--no-discovery", "--max-upload", "300kB", listens=True).start()
for _ in range(70):
    origin.accept([make() for _ in range(1000)])
    time.sleep(0.1)
origin.pay(parent := make())
time.sleep(12)
origin.stop()
peer = Node("peer", "--no-discovery", *([] if CONTROL else [origin]), listens=True)
peer.environment |= {"LD_PRELOAD": compile_library("slow_syncs"), "SLOW_SYNCS": str(ROOT / "slow")}
peer.start()
origin.start(peer)
need(until(lambda: peer.status()["transactions"] > 2000 and (CONTROL or peer.status()["peers"]["outbound"] == 1)))

if "--slow-disk" in sys.argv:
    (ROOT / "slow").touch()
else:
    peer.process.send_signal(signal.SIGSTOP)
    threading.Timer(2, peer.process.send_signal, [signal.SIGCONT]).start()
answer = origin.json("/v1/transactions?until=relayed", child := make([parent]))
need(answer["code"] == "accepted", answer)
origin.kill()
shutil.rmtree(origin.folder)
time.sleep(2)
(ROOT / "slow").unlink(missing_ok=True)
say(f"the peer has {peer.status()['transactions']} of the backlog, and stops with {peer.stop()}")
is_kept = peer.holds_on_disk(child)
say(f"relayed: {answer['relayed']}; on the peer's disk: {is_kept}")
sys.exit(int(answer["relayed"] and not is_kept))
