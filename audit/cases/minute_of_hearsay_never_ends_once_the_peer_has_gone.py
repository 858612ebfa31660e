"""H1481. A network with right clocks and no time service is rebooted, and two of its four nodes come back. One tells the
other the time, and stops 5 s later. The documents have the other `busy` for a minute. It stays so for good, since only
a further word ends that minute. Release 0.3.0 accepts.

In the control the peer stays.
"""

import sys
import time

from harness import CONTROL, Node, isolate, make, need, reboot_machine, say, until

isolate()
listeners = [Node("listener", "--no-discovery", listens=True) for _ in range(3)]
for it in listeners:
    it.start(*[other for other in listeners if other is not it])
node = Node("node", "--no-discovery", *listeners).start()
need(until(lambda: node.is_ready() and node.status()["peers"]["outbound"] == 3))
time.sleep(5)
for it in (node, *listeners):
    it.kill()
reboot_machine()
peer = listeners[0].start(*listeners[1:])
node.start()
need(until(lambda: node.status()["peers"]["outbound"] == 1))
began = time.time()
time.sleep(5)
if not CONTROL:
    peer.stop()
is_accepted = until(lambda: node.submit(make()) == "accepted", 100, 0.5)
say(f"{time.time() - began:.0f} s after the peer's word:", node.json("/v1/transactions", make()))
sys.exit(int(not is_accepted))
