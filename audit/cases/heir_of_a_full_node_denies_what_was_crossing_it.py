"""W333: A node is pulling a backlog of 10,000 accepted payments through a full node, which is stopped, and hands over to a peer that it has just
linked to. The node rightly refuses. That heir has dialled it, and gives 404s and a digest without the rest, which it never inherited.

With --control the full node is killed, and so has no heir.
"""

import subprocess
import sys
import time

from crossing import PLAIN, SMALL
from harness import BINARY, CONTROL, NODES, Node, framed, id_of, make, need, now, say, until

holder = Node("holder", *PLAIN).start()
other = Node("other", *PLAIN, listens=True).start()
middle = Node("middle", *SMALL, "--max-upload", "100kB", listens=True).start()
far = Node("far", *PLAIN, middle, other, listens=True).start()
heir = Node("heir", *PLAIN, far, other, listens=True).start()
need(until(lambda: all(it.is_ready() for it in NODES), 60), "they are not ready")
# One in each slice, so that the full node can confirm its handover.
filler = [make(size=50_000, created=now() - 90_000 + 200 * it) for it in range(350)]
for at in range(0, len(filler), 10):
    for node in NODES:
        node.ask("/v1/imports", framed(filler[at : at + 10]))
need(until(lambda: "largest size" in str(middle.status()["busy"])), "the small pool did not fill")
time.sleep(15)
backlog: list[bytes] = []
for _ in range(20):
    backlog += holder.accept([make() for _ in range(500)])
    time.sleep(0.2)
time.sleep(5)
holder.stop()
holder.start(middle)
need(until(lambda: far.status()["transactions"] > 1500, 60), "nothing crosses")
holder.kill()
pinned = subprocess.run([BINARY, "peers", "add", "--api", middle.api, heir.address], capture_output=True, check=False)
need(pinned.returncode == 0 and until(lambda: heir.status()["peers"]["inbound"] == 1, 15), str(pinned))
time.sleep(2)
lacking = [it for it in backlog[::-40] if far.lacks(id_of(it))]
need(len(lacking) > 60, "the backlog has crossed")
say("before the stop, the heir says", heir.get(lacking.pop()))
if CONTROL:
    middle.kill()
else:
    middle.stop()
stopped_at = time.time()
need(CONTROL or middle.has_handed_over(), middle.log.read_text()[-300:])
is_denied = until(lambda: heir.get(lacking.pop()) == 404, 36, 1)
say(f"denied: {is_denied}, {time.time() - stopped_at:.0f} s after the stop; its peer says {far.get(lacking.pop())}")
digest = heir.ask(f"/v1/digest?from_ms={int(id_of(backlog[0])[:16], 16)}&to_ms={int(id_of(backlog[-1])[:16], 16) + 1}")
say("the heir's digest of the 10,000:", digest[0], digest[1][:16])
sys.exit(int(is_denied or digest[0] == 200))
