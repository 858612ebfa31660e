"""W344: A node is pulling a backlog of 10,000 accepted payments through a full node, and has been shown their counts. The holder is killed.
The full node is stopped, and starts afresh with an empty folder. The node then gives 404 for the rest, and a digest without them.

With --control the full node keeps its folder.
"""

import shutil
import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, id_of, make, need, say, until

holder = Node("holder", *PLAIN).start()
other = Node("other", *PLAIN, listens=True).start()
middle = Node("middle", *SMALL, "--max-upload", "100kB", listens=True).start()
far = Node("far", *PLAIN, middle, other).start()
fill([middle])
backlog: list[bytes] = []
for _ in range(20):
    backlog += holder.accept([make() for _ in range(500)])
    time.sleep(0.2)
time.sleep(5)
holder.stop()
holder.start(middle)
need(until(lambda: far.status()["transactions"] > 1500, 60), "nothing crosses")
holder.kill()
middle.stop()
if not CONTROL:
    shutil.rmtree(middle.folder)
middle.start()
killed_at = time.time()
time.sleep(1)
lacking = [it for it in backlog[::-40] if far.lacks(id_of(it))]
need(len(lacking) > 50, "the backlog has crossed")
is_denied = until(lambda: far.get(lacking.pop()) == 404, 40, 1)
say(f"denied: {is_denied}, {time.time() - killed_at:.0f} s after the kill; /readyz {far.ask('/readyz')[0]}")
time.sleep(3)
digest = far.ask(f"/v1/digest?from_ms={int(id_of(backlog[0])[:16], 16)}&to_ms={int(id_of(backlog[-1])[:16], 16) + 1}")
say("the digest of the 10,000:", digest[0], digest[1][:16])
sys.exit(int(is_denied or digest[0] == 200))
