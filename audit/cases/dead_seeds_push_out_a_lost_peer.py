"""N57: seeds that are down for good push a lost peer out of a node's memory, so a partition in which it has replaced its links never heals.

A node with 4 outbound links has only seeds: one across a line, 4 on its own side of which one starts later, and 12 that are dead. The line is cut, and the node
fills up from its own side. Both sides take a payment, and the line is mended. In the control there are no dead seeds.
"""

from harness import *

FLAGS, is_cut = ["--no-discovery"], False
far = [Node("far", *FLAGS, listens=True).start()]
near = [Node("near", *FLAGS, listens=True)]
near += [Node("near", *FLAGS, near[0], listens=True) for _ in range(3)]
[it.start() for it in near[:3]]
lines = [Proxy(lambda it=it: None if is_cut else it.address) for it in far]
dead = [Node("dead", listens=True) for _ in range(0 if CONTROL else 12)]
node = Node("node", *FLAGS, "--outbound", "4", *lines, *near, *dead).start()
need(until(lambda: node.status()["peers"]["outbound"] == 4, 60))
time.sleep(2)
is_cut = True
[it.close() for it in lines]
time.sleep(10)
near[3].start()
need(until(lambda: node.status()["peers"]["outbound"] == 4, 40), "it did not fill up")
paid = far[0].pay(make())
time.sleep(5)
is_cut, began = False, time.time()
has_healed = until(lambda: node.holds(paid), 45, 0.2)
say(f"healed: {has_healed}, after {time.time() - began:.1f} s; the node answers {node.get(paid)}; ready: {node.is_ready()}")
sys.exit(not has_healed)
