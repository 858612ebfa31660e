"""W305: A node tells a client that a payment "exists, and has yet to reach this node", on a proof that came through a full peer. The holder
is then killed, and the same request gets 404.

With --control the holder is not killed.
"""

import sys
import time

from harness import CONTROL, NODES, Node, framed, id_of, make, need, say, until

holder = Node("holder", "--no-discovery", listens=True).start()
whole = Node("whole", "--no-discovery", listens=True).start()
full = Node("full", "--no-discovery", "--max-pool-size", "16MiB", holder, listens=True).start()
asked = Node("asked", "--no-discovery", whole, full).start()
need(until(lambda: all(it.is_ready() for it in NODES) and len(asked.status()["links"]) == 2), "they are not ready")
for _ in range(7):
    batch = framed([make(size=50_000) for _ in range(50)])
    for node in NODES:
        node.ask("/v1/imports", batch)
need(until(lambda: "largest size" in str(full.status()["busy"])), "the small pool did not fill")
time.sleep(5)
need(until(lambda: asked.get(make()) == 404, 60, 0.5), "no 404 is given")

holder.pay(payment := make())
status, body = asked.ask(f"/v1/transactions/{id_of(payment)}")
need(status == 503 and b"it exists" in body, f"the first answer was {status}")
say(body.decode().strip())
if not CONTROL:
    holder.kill()
answers: list[int | None] = []
for _ in range(20):
    time.sleep(1)
    answers.append(asked.get(payment))
say(f"then, once a second: {answers}; a whole digest: {asked.ask('/v1/digest')[0]}")
if not CONTROL:
    holder.start()
need(until(lambda: asked.holds(payment), 60, 0.5), "the payment did not come once its holder was back")
print(f"404s for a payment that the node had said exists: {answers.count(404)} of {len(answers)}")
sys.exit(int(404 in answers))
