"""T271: A dialler is wiped while it sends a backlog to its seed, and then fills its one slot at another seed. It calls the first back,
but that still gives no digest.

In the control it is started with the first seed alone, and so stays linked with that.
"""

import collections
import shutil
import sys
import time

from harness import CONTROL, Node, Proxy, make, need, say, until

other: Node = Node("other", "--no-discovery", listens=True).start()
listener: Node = Node("listener", "--no-discovery", other, listens=True).start()
is_open: bool = True
dials: list[float] = []


def let_through() -> str:
    dials.append(time.time())
    return listener.address


door: Proxy = Proxy(lambda: let_through() if is_open else None)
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
holder.start(*([] if CONTROL else [other]))
time.sleep(4)
need(listener.ask("/v1/digest")[0] == 503, "the listener is owed nothing")
is_open, began = True, time.time()
is_whole: bool = until(lambda: "count" in listener.json("/v1/digest"), 75, 0.2)
say(f"a digest: {is_whole}; dials that came through, in seconds:", [round(it - began) for it in dials if it > began])
say("its record:", dict(collections.Counter(it.split()[0] for it in (listener.folder / "state").read_text().strip().splitlines()[12:])))
sys.exit(int(not is_whole))
