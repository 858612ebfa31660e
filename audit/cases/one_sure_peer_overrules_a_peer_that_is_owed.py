"""W286: a node denies accepted payments although its outbound peer says that it is unsure of them, since another knows of nothing.

A capped holder is delivering a backlog to a witness, and is killed. The witness and three more nodes all dial each other. One of
those must deny nothing that the witness refuses to deny. With --control it has only the witness.
"""

import collections
import json
import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, say, until

holder = Node("holder", "--no-discovery", "--max-upload", "200kB", listens=True).start()
payments = holder.accept([make(created=now() - 60_000 + 3 * it) for it in range(15_000)])
holder.stop()
witness, *others = (Node(name, "--no-discovery", listens=True) for name in ("witness", "node", "second", "third"))
node, mesh = others[0], [witness, *others[: 1 if CONTROL else 3]]
witness.start(holder, *mesh[1:] * (not CONTROL))
for it in mesh[1:]:
    it.start(*(peer for peer in mesh if peer is not it))
need(until(lambda: node.get(make()) == 404, 60), "the nodes are not ready")
holder.start()
need(until(lambda: witness.status()["transactions"] >= 3000), "the backlog does not come")
holder.kill()

question = json.dumps({"ids": [id_of(it) for it in payments[::75]]}).encode()


def states(it: Node) -> collections.Counter[str]:
    return collections.Counter(result["state"] for result in it.json("/v1/lookups", question).get("results", []))


began, denied, last = time.time(), 0, None
while time.time() < began + 50:
    seen = states(node), states(witness)
    if seen != last:
        say(f"{time.time() - began:.0f} s after the kill, the node says {dict(seen[0])}, and the witness {dict(seen[1])}")
    denied, last = max(denied, seen[0]["absent"]), seen
    time.sleep(2)
say("digests:", [it.json("/v1/digest").get("count", "refused") for it in (node, witness)])
print(f"of 200 accepted payments, denied: {denied}")
sys.exit(1 if denied else 0)
