"""W262: two nodes are fetching a backlog after a heal, and its only holder dies. They said at once that they were ready."""

import time

from harness import Node, Proxy, make, need, now, say, until

BACKLOG = 20_000

holder = Node("holder", "--no-discovery", "--max-upload", "300kB", listens=True).start()
holder.accept([make(created=now() - 30_000 + at) for at in range(BACKLOG)])
is_healed = False
line = Proxy(lambda: holder.address if is_healed else None)
nodes = [Node("node", "--no-discovery", line, listens=True) for _ in range(2)]
nodes[0].start(nodes[1])
nodes[1].start(nodes[0])
need(until(lambda: all(node.is_ready() for node in nodes)))
is_healed = True
need(until(lambda: holder.status()["peers"]["inbound"] == len(nodes)))
time.sleep(8)
need(not any(node.is_ready() for node in nodes), "they have not fallen behind")
if any(node.status()["caught_up"] for node in nodes):
    say("W263: the status says that it has caught up")
    raise SystemExit(1)

holder.kill()
died_at = time.time()
is_ready = until(lambda: any(node.is_ready() for node in nodes), 25, 0.2)
held = [node.status()["transactions"] for node in nodes]
need(max(held) < BACKLOG, "the backlog came too soon")
say(f"ready: {is_ready} after {time.time() - died_at:.1f} s, with {held} of {BACKLOG}")
raise SystemExit(1 if is_ready else 0)
