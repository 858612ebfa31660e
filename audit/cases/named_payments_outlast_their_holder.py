"""W47, W98, W199: a node denies what a peer has shown it, once whoever passes for that peer is back without it.

A listener with a capped upload shows a backlog of large payments, and is killed. A node with an empty folder takes its address, which
is all that a clone or a neighbour behind a load balancer does. The rest must not be denied, also after a restart of the node itself.
Other IDs of the same stamps must get their 404, and later stamps their digest.
"""

import shutil
import sys
import time

from harness import Node, id_of, make, need, now, say, until

holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listens=True).start()
other = Node("other", "--no-discovery", listens=True).start()
payments = holder.accept([make(size=60_000) for _ in range(60)])
later = f"/v1/digest?from_ms={now() + 1000}"
time.sleep(3)
node = Node("node", "--no-discovery", holder, other).start()
need(until(lambda: node.status()["transactions"] >= 10), "the backlog does not come")
holder.kill()
shutil.rmtree(holder.folder)
holder.start()
unknown = make(created=int(id_of(payments[-1])[:16], 16))

is_kept = True
for run in ("first", "second"):
    need(until(lambda: node.get(unknown) == 404 and node.ask(later)[0] == 200, 60, 0.2), "it denies nothing at all")
    answers, digest = [node.get(it) for it in payments[::4]], node.ask("/v1/digest")[0]
    need(set(answers) != {200}, "all had come")
    listing, page = node.ask("/v1/admissions?follow=false")[0], node.json("/v1/admissions/page?from=now")
    say(f"{run} run: {answers.count(404)} get 404, {answers.count(503)} get 503; digest {digest}, listing {listing}")
    is_kept &= 404 not in answers and (digest, listing, page["partial"]) == (503, 503, True)
    node.stop()
    node.start()
sys.exit(0 if is_kept else 1)
