"""W203: a listener with a cap on its upload begins to accept large payments with scattered stamps, just as the node that dials
it is paused for 0.7 s. That node then denies them.
"""

import random
import signal
import sys
import time

from harness import Node, make, need, now, say, until

holder = Node("holder", "--no-discovery", "--max-upload", "100KB", listens=True).start()
node = Node("node", "--no-discovery", holder, listens=True).start()
need(until(lambda: node.get(make()) == 404), "the node denies nothing")
time.sleep(3)

node.process.send_signal(signal.SIGSTOP)
accepted: list[bytes] = []
denied = asked = 0
for step in range(60):
    accepted += holder.accepted([make(size=65_536, created=now() + random.randint(-100_000, 100_000))])
    if step == 7:
        node.process.send_signal(signal.SIGCONT)
    if step >= 7:
        denied, asked = denied + (node.get(random.choice(accepted[-5:])) == 404), asked + 1
    time.sleep(0.1)
say(f"{denied} of {asked} answers were 404")
sys.exit(1 if denied else 0)
