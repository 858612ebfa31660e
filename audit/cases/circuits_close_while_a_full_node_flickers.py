"""T223: A full node whose segments expire about once a second stops carrying circuits, though it still cannot take all the traffic.

Control: it is just as full, but nothing expires there meanwhile.
"""

import contextlib
import http.client
import json
import sys
import threading
import time

from delay import Line
from harness import CONTROL, NODES, Node, id_of, make, need, now, until

RATE, SECONDS = 280, 95
COMMON = ["--no-discovery", "--ttl", "1h" if CONTROL else "30s", "--max-clock-error", "5s"]


def line(node: Node) -> Line:
    return Line(lambda: node.address)


Line.delay_s = 0.02
middle = Node("middle", *COMMON, "--max-pool-size", "4MiB", listens=True).start()
near = Node("near", *COMMON, line(middle), listens=True).start()
origin = Node("origin", *COMMON, line(middle), line(near)).start()
far = Node("far", *COMMON, line(middle)).start()
need(until(lambda: all(it.is_ready() for it in NODES)))

accepted_at: dict[str, int] = {}
admitted_at: dict[str, int] = {}


def follow() -> None:
    with contextlib.suppress(OSError, http.client.HTTPException):
        connection = http.client.HTTPConnection(far.api)
        connection.request("GET", "/v1/admissions?partial=true")
        for it in map(json.loads, connection.getresponse()):
            admitted_at.setdefault(it.get("id"), it.get("admitted_at_ms"))


threading.Thread(target=follow, daemon=True).start()
began = time.time()
for step in range(10 * SECONDS):
    time.sleep(max(0, began + step / 10 - time.time()))
    accepted_at.update(dict.fromkeys(map(id_of, origin.accepted([make() for _ in range(RATE // 10)])), now()))
until(lambda: all(id in admitted_at for id in accepted_at), 36, 0.5)

took = sorted((admitted_at.get(id, now()) - at) / 1000 for id, at in accepted_at.items())
never, p99 = sum(id not in admitted_at for id in accepted_at), took[len(took) * 99 // 100]
print(f"of {len(took)} payments, {never} never came and {sum(it > 10 for it in took)} took over 10 s; p99 {p99:.1f} s")
sys.exit(p99 > 10)
