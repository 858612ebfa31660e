"""T1862. A hub of 0.3.0, which dials nobody, is upgraded. Its pool is whole, and its folder also has a copy of that.
Without the file `replicas`, any other pool counts as a replacement, for which only a peer that the node dials can vouch. So the hub
logs a loss, and it and all its diallers refuse 404s and digests of all stamps so far, until those expire or the copy is removed.

$TIDEWIRE_0_3_0 is the last release. With --afresh the other pool is one that 0.3.0 had set aside, and had made up for.
With --control there is none.
"""

import os
import shutil
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

OLD = os.environ["TIDEWIRE_0_3_0"]
hub = Node("hub", "--no-discovery", listens=True, program=OLD).start()
nodes = [hub, *[Node("dialler", "--no-discovery", hub, program=OLD).start() for _ in range(2)]]
need(until(lambda: all(it.get(make()) == 404 for it in nodes)))
nodes[1].accept([make() for _ in range(50)])
time.sleep(2)
need(hub.stop() == 0)
if "--afresh" in sys.argv:
    hub.pool.rename(hub.folder / "pool.old")
    hub.start()
    need(until(lambda: hub.ask("/v1/digest")[0] == 200))
    need(hub.stop() == 0)
elif not CONTROL:
    shutil.copytree(hub.pool, hub.folder / "pool.backup")

hub.program = BINARY
hub.start()
is_whole = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in nodes), 45, 0.5)
say("digests:", [it.ask("/v1/digest")[0] for it in nodes], "; held:", [it.status()["transactions"] for it in nodes])
sys.exit(int(not is_whole))
