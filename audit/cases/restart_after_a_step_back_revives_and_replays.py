"""W108: A restart soon after the clock was set back by 20 s brings back what had expired, and replays the pool to a `from=now` follower.

The step is far within `max-clock-error`, the node's peer has the right time, and the stop is clean. The case fails if a payment
that was gone is served again, or the follower is given payments from before its start. With --control the node does not restart,
and with --no-step it restarts without the step.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, say, until

peer = Node("peer", "--ttl", "30s", listens=True).start()
node = Node("node", "--ttl", "30s", peer).set_clock_error(0).start()
need(until(lambda: node.is_ready() and node.status()["clock_ahead_ms"] is not None), "the node is not ready")
old = make(created=now() - 119_000)
node.pay(old)
earlier = {id_of(it) for it in node.accept([make() for _ in range(5000)])}
cursor = node.json("/v1/admissions/page?from=now")["next"]
need(until(lambda: node.get(old) == 404 and peer.get(old) == 404, 45, 0.2), "it did not expire")
time.sleep(6)
page = node.json(f"/v1/admissions/page?after={cursor}")
need(not page["admissions"], "the follower was given old payments already")

node.set_clock_error(0 if "--no-step" in sys.argv else -20_000)
time.sleep(2)
need(node.get(old) != 200, "it came back without a restart")
if not CONTROL:
    node.stop()
    node.start()
need(until(node.is_ready), "the node is not ready again")
answers, given, page["more"] = (node.get(old), peer.get(old)), set(), True
while page["more"]:
    page = node.json(f"/v1/admissions/page?after={page['next']}")
    given.update(it["id"] for it in page["admissions"])
say(f"for the expired payment the node and its peer say {answers}. The follower got {len(given & earlier)} of 5000 from before its start")
sys.exit(answers[0] == 200 or bool(given))
