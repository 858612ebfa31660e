"""N97: A bridge that is restarted at once takes over half a `ttl` to pass over the legacy pool, so what is paid meanwhile never crosses.

Its node has a near peer, and one that is 250 ms away there and back. The legacy network has 1,500 payments a second, which the bridge
carries well, for one `ttl` of 40 s. The outcome depends on that rate, and not on the `ttl`. The control has no restart.
"""

import os
import sys
import time

from bridging import BRIDGE_NODE, LOG, Legacy, payment, start_bridge
from delay import Line
from harness import BINARY, CONTROL, NODES, ROOT, Node, id_of, make, need, now, say, spawn, until

RATE, TTL_S = int(os.environ.get("RATE", "1500")), int(os.environ.get("TTL_S", "40"))
FLAGS = ["--ttl", f"{TTL_S}s", "--max-clock-error", "20s", "--no-discovery"]
near = Node("near", *FLAGS, listens=True, program=BRIDGE_NODE).start()
far = Node("far", near, *FLAGS, listens=True, program=BRIDGE_NODE).start()
line = Line(lambda: far.address)
line.delay_s = float(os.environ.get("ROUND_TRIP_S", "0.25")) / 2
node = Node("bridged", near, line, *FLAGS, program=BRIDGE_NODE).start()
need(until(lambda: all(it.is_ready() for it in NODES) and node.status()["peers"]["outbound"] == 2))
legacy, seen = Legacy(), ROOT / "seen"
bridge = start_bridge(node.api, legacy.address)
spawn(BINARY, "watch", "--quiet", "--api", node.api, stdout=seen.open("w"))


def pay_for(seconds: int) -> set[str]:
    began, ids = time.monotonic(), set[str]()
    for tick in range(1, 20 * seconds + 1):
        time_ms = now()
        legacy.pay(*(paid := [payment(time_ms) for _ in range(RATE // 20)]))
        ids.update(id_of(make(created=time_ms, payload=it)) for it in paid)
        time.sleep(max(0, began + tick / 20 - time.monotonic()))
    return ids


def count_missing(ids: set[str]) -> int:
    return len(ids.difference(seen.read_text().split()))


before = pay_for(TTL_S)
need(until(lambda: not count_missing(before), 8, 0.5), "the bridge did not keep up even before its restart")
if not CONTROL:
    bridge.kill()
    start_bridge(node.api, legacy.address)
after = pay_for(10)
until(lambda: not count_missing(after), TTL_S, 1)
print(*LOG.read_text().splitlines()[-2:], sep="\n")
say(f"{count_missing(after)} of the {len(after)} payments of the next 10 s have never crossed")
sys.exit(int(count_missing(after) > 0))
