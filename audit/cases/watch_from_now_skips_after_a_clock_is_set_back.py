"""N130: A payee waits with `watch --from now`. Its node's clock, which was 30 s ahead, is put right. The payments of the next 30 s are never given.

In the control one payment comes before the clock is put right.
"""

import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn, until

hub = Node("hub", "--no-discovery", listens=True).start()
node = Node("node", hub, "--no-discovery").set_clock_error(30_000).start()
need(until(lambda: node.is_ready() and hub.is_ready()))
output, errors = ROOT / "watch.out", ROOT / "watch.err"
watch = spawn(BINARY, "watch", "--api", node.api, "--from", "now", stdout=output.open("w"), stderr=errors.open("w"))
time.sleep(2)
paid = [hub.pay(make())] if CONTROL else []
time.sleep(1)
node.set_clock_error(0)
for _ in range(33):
    paid.append(hub.pay(make()))
    time.sleep(1)
need(until(lambda: paid[-1] in output.read_text()) and all(node.holds(it) for it in paid))
skipped = [it for it in paid if it not in output.read_text()]
say(f"{len(skipped)} of {len(paid)} were skipped; status {watch.poll()}; standard error: {errors.read_text()!r}")
sys.exit(1 if skipped else 0)
