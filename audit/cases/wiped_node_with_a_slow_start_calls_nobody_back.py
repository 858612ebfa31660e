"""T261: A dialler is wiped while it sends a backlog to its seed, and then fills its slot at another seed. It has to call the first
back, or that gives no digest until expiry. It does not if the syncs at its start take 0.6 s.

In the control the syncs at its start take 0.3 s. Either way they are quick once its `secret` is there.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, Proxy, compile_library, make, need, say, until

other: Node = Node("other", "--no-discovery", listens=True).start()
listener: Node = Node("listener", "--no-discovery", other, listens=True).start()
is_open: bool = True
door: Proxy = Proxy(lambda: listener.address if is_open else None)
holder: Node = Node("holder", "--no-discovery", "--outbound", "1", "--max-upload", "100kB", door).start()
need(until(lambda: listener.is_ready() and holder.is_ready()), "the nodes are not ready")
listener.stop()
holder.accept([make(size=4000) for _ in range(400)])
time.sleep(4)
listener.start()
need(until(lambda: listener.status()["transactions"] > 120), "no backlog comes")
holder.kill()
need(listener.status()["transactions"] < 400, "all had come")

shutil.rmtree(holder.folder)
is_open = False
(slow := ROOT / "slow").touch()
holder.environment |= {"LD_PRELOAD": compile_library("slower_syncs"), "SLOW_SYNCS": str(slow), "SYNC_MS": "300" if CONTROL else "600"}
holder.launch(other)
need(until((holder.folder / "secret").exists, 60))
time.sleep(0.2)
slow.unlink()
need(until(lambda: holder.status().get("transactions", 0) > 0), "it has not linked with the other seed")
time.sleep(3)
need(listener.ask("/v1/digest")[0] == 503, "the listener is owed nothing")
is_open = True
say("the wiped node is back")
is_whole: bool = until(lambda: "count" in listener.json("/v1/digest"), 60, 0.2)
say("the listener's digest:", listener.ask("/v1/digest")[0], "the other's:", other.ask("/v1/digest")[0])
sys.exit(int(not is_whole))
