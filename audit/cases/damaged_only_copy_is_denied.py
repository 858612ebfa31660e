"""W471: A node accepts a payment while its peer is down, and one bit of its record is flipped. The node found that, and listed its ID in
`pool/lost`. Yet it and its peer gave 404, whole digests and listings without it, and `clock` for the same bytes. No answer may
deny it, also after a restart, and all must be given again once it is imported.

With --alone it is a network of one. With --unsealed the bit is flipped after a kill, so no index has the ID. With --removed the segment
goes with every note of its slices. With --many the node has accepted more than its pledge lists one by one.
"""

import json
import shutil
import subprocess
import sys
import time

from harness import BINARY, NODES, ROOT, Node, id_of, make, need, say, until

FLAGS = ["--no-discovery", "--max-clock-error", "3s"]
IS_UNTRACED = "--unsealed" in sys.argv or "--removed" in sys.argv


def denials(node: Node) -> list[str]:
    results = node.json("/v1/lookups", json.dumps({"ids": [id_of(payment)]}).encode()).get("results", [])
    answers = {
        "GET": node.get(payment) == 404,
        "lookup": [it["state"] for it in results] == ["absent"],
        "digest": node.ask("/v1/digest")[0] == 200,
        "listing": node.ask("/v1/admissions?follow=false")[0] == 200,
        "repeat": node.submit(payment) == "clock",
    }
    return [f"{node.folder.name}: {name}" for name, is_denial in answers.items() if is_denial]


def denials_within(seconds: float) -> set[str]:
    found: set[str] = set()
    until(lambda: found.update(*map(denials, NODES)), seconds, 0.5)
    return found


peers = [] if "--alone" in sys.argv else [Node("peer", *FLAGS, listens=True).start()]
node = Node("node", *FLAGS, *peers).start()
need(until(node.is_ready))
for peer in peers:
    peer.stop()
node.pay(payment := make())
for _ in range(80 if "--many" in sys.argv else 0):
    node.accept([make(size=30) for _ in range(1000)])
node.pay(make())
node.kill() if "--unsealed" in sys.argv else node.stop()
shutil.copytree(node.pool, ROOT / "backup")
if "--unsealed" not in sys.argv:
    # A restart seals the segment, and empties the node's memory of it.
    node.start()
    time.sleep(2)
if "--removed" in sys.argv:
    node.stop()
    number = next(it for it in node.segments() if payment in it.read_bytes()).name[:12]
    for path in [*node.pool.glob(f"{number}*.segment"), *node.pool.glob(f"{number}*.count"), *node.pool.glob("shares-*")]:
        path.unlink()
else:
    node.damage(payment)
if IS_UNTRACED:
    node.start()
need(until(lambda: node.get(payment) != 200 and " ERROR " in node.log.read_text(), 30, 0.5), "the damage was not found")
for peer in peers:
    peer.start()
need(until(lambda: all(it.is_ready() for it in NODES), 40))
# The repeat is too old to be accepted from then on.
time.sleep(4)
found = denials_within(4)
node.kill()
need(until(node.start().is_ready, 40))
found |= denials_within(4)
say("denials:", sorted(found))

subprocess.run([BINARY, "import", ROOT / "backup", "--api", node.api], check=True)
is_over = until(lambda: all([it.get(payment), it.get(make()), it.ask("/v1/digest")[0]] == [200, 404, 200] for it in NODES))
say("over after the import:", is_over)
sys.exit(int(bool(found) or not is_over))
