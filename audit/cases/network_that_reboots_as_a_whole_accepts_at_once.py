"""L1550: No node of a network on one machine has been told the time since its boot, and there is no time service. All must accept
within seconds, though a seed of theirs is gone for good, and whichever starts first.
"""

import sys
import time

from harness import Node, free_address, isolate, make, need, reboot_machine, say, until

isolate()
listeners = [Node("listener", "--seed", free_address(), listens=True) for _ in range(3)]
nodes = [*listeners, Node("dialler", listeners[0])]
for it in listeners:
    it.flags += listeners
for it in nodes:
    it.start()
waits = []
for order in (nodes, nodes[::-1]):
    need(until(lambda: all(it.is_ready() for it in nodes)))
    time.sleep(3)
    for it in nodes:
        it.kill()
    reboot_machine()
    for it in order:
        it.start()
    began = time.time()
    until(lambda: all(it.submit(make()) == "accepted" for it in nodes), 20, 0.1)
    waits.append(round(time.time() - began, 1))
say("seconds until all accept:", waits)
sys.exit(int(max(waits) >= 20))
