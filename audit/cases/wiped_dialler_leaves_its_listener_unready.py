"""H66: A listener is never ready again if its only dialler is wiped while it sends a backlog.

The dialler is killed in the middle of that, and started on an empty folder. What only it held is lost, and the listener must
become ready and give a digest. With --control the dialler keeps its folder.
"""

import shutil
import sys
import time

from harness import CONTROL, Node, make, need, say, until

listener = Node("listener", "--no-discovery", listens=True).start()
holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listener).start()
need(until(lambda: listener.is_ready() and holder.is_ready()), "the nodes are not ready")
listener.stop()
holder.accept([make(size=4000) for _ in range(400)])
time.sleep(4)
listener.start()
need(until(lambda: listener.status()["transactions"] > 20), "no backlog comes")
holder.kill()
need(listener.status()["transactions"] < 400, "all had come")
if not CONTROL:
    shutil.rmtree(holder.folder)
holder.start()
is_whole = until(lambda: listener.is_ready() and "count" in listener.json("/v1/digest"), 60, 0.2)
say("the listener gives a digest" if is_whole else f"the listener says: {listener.status()['not_ready']}")
sys.exit(0 if is_whole else 1)
