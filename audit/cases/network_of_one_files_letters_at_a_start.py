"""W2043. A network of one is restarted 40 times while its payments expire, and a client keeps paying.
The runbook says that it has no dead letters, since it has nobody to deliver to. Each letter invites a second payment.

With --control that client only reads.
"""

import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, Node, make, need, say

node = Node("node", "--ttl", "10s", "--max-clock-error", "2s", "--no-discovery").start()
for _ in range(30):
    node.accept([make() for _ in range(200)])
    time.sleep(0.5)


def keep_asking() -> None:
    while True:
        time.sleep(0.005)
        if CONTROL:
            node.get(make())
        else:
            node.batch([make()])


threading.Thread(target=keep_asking, daemon=True).start()
for _ in range(40):
    need(node.stop() == 0)
    time.sleep(0.2)
    node.start()
    time.sleep(0.05)
letters = subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder]).split()
say(len(letters), "dead letters, filed in", node.log.read_text().count("have expired with no sign"), "runs")
sys.exit(int(len(letters) > 0))
