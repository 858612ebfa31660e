"""W334: A listener is pulling a backlog of 300 payments of 20 kB through a full node that has dialled it. Every node is up and linked.
Meanwhile it gives digests and whole listings without the rest, and its status is not `partial`.

With --control the listener has dialled the full node.
"""

import json
import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, id_of, make, need, say, until

holder = Node("holder", *PLAIN).start()
other = Node("other", *PLAIN, listens=True).start()
middle, far = Node("middle", *SMALL, listens=True), Node("far", *PLAIN, other, listens=True)
if CONTROL:
    middle.start()
far.start(*([middle] if CONTROL else []))
if not CONTROL:
    middle.start(far)
fill([middle])
backlog: list[bytes] = []
for _ in range(30):
    backlog += holder.accept([make(size=20_000) for _ in range(10)])
    time.sleep(0.2)
time.sleep(8)
holder.stop()
holder.start(middle, "--max-upload", "200kB")
need(until(lambda: far.status()["transactions"] > 380, 60), "nothing crosses")
first_ms, wrong = int(id_of(backlog[0])[:16], 16), 0
for _ in range(5):
    status, body = far.ask("/v1/digest")
    listed, lines = far.ask("/v1/admissions?follow=false")
    count, page = json.loads(body).get("count"), far.json("/v1/admissions/page?from=now")
    wrong += status == 200 and count < 350 + len(backlog)
    say(f"of 650: digest {status} with {count}; listing {listed} with {len(lines.splitlines())}; a page's partial: {page['partial']};")
    say(f"  the digest of the backlog's stamps alone: {far.ask(f'/v1/digest?from_ms={first_ms}')[0]}")
    time.sleep(2)
sys.exit(int(wrong > 0))
