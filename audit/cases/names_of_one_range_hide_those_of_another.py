"""W1303: A node has been named 24 payments, twelve in each of two minutes, and their holder has died. It awaits them, so it and its peer
refuse digests of either minute. With `gaps=true` the peer vouches for one of those minutes all the same, and leaves its payments out.

In the control there are four in each minute.
"""

import json
import shutil
import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, say, until
from thin_line import Line

node = Node("node", "--no-discovery", listens=True).start()
peer = Node("peer", "--no-discovery", node).start()
line = Line(lambda: node.address)
holder = Node("holder", "--no-discovery", line, listens=True).start()
origin = Node("origin", "--no-discovery", holder).start()
need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in (node, peer, holder, origin))))
time.sleep(12)

line.rate = 125_000
origin.accept([make(size=8000) for _ in range(100)])
time.sleep(1.5)
stamps = [now() - 100_000, now() - 40_000]
groups = [[id_of(it) for it in origin.accept([make(size=8000, created=at) for _ in range(4 if CONTROL else 12)])] for at in stamps]
need(until(lambda: holder.status()["transactions"] == 100 + 2 * len(groups[0]), 5))
# A wallet asks for them, so the holder names them. Its line has no room for their bodies.
node.json("/v1/lookups", json.dumps({"ids": groups[0] + groups[1]}).encode())
holder.kill()
origin.kill()
line.close()
time.sleep(5)
# A gap would be told to the peer in another way. So the holder comes back empty, which ends that, and leaves the names for 30 s.
shutil.rmtree(holder.folder)
line.rate = None
holder.start()
need(until(lambda: not node.status()["gaps"], 45, 0.5), "the holder has left a lasting gap")
need(node.status()["missing"] == 2 * len(groups[0]), "not all were named")
time.sleep(5)

is_broken = False
alone = [peer.ask(f"/v1/digest?from_ms={at}&to_ms={at + 1}")[0] for at in stamps]
for name, it in (("node", node), ("peer", peer)):
    digest = it.json("/v1/digest?gaps=true")
    need("count" in digest, digest)
    in_gaps = [any(gap["from_ms"] <= at < (gap["to_ms"] or 1 << 64) for gap in digest["gaps"]) for at in stamps]
    say(f"with gaps=true the {name} has each stamp in a gap: {in_gaps}")
    is_broken |= not all(in_gaps)
say("asked for each stamp alone, the peer answers", alone)
sys.exit(int(is_broken))
