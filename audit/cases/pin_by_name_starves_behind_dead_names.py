"""T206: The name server of a node's eight seeds does not answer. Its pin, whose name is in /etc/hosts, is not dialled in time either.

In the control the name server refuses at once. The pinned peer is restarted three times.
"""

import socket
import sys
import time

from harness import CONTROL, HOST, ROOT, Node, isolate, run, say, until

isolate()
for name, text in {"hosts": f"{HOST} relay.internal\n", "resolv.conf": "nameserver 127.0.0.53\n"}.items():
    (ROOT / name).write_text(text)
    run(f"mount --bind {ROOT / name} /etc/{name}")
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if not CONTROL:
    server.bind(("127.0.0.53", 53))
pinned = Node("pinned", listens=True)
seeds = ",".join(f"seed-{number}.example.org:7400" for number in range(8))
node = Node("node", "--seed", seeds, "--peer", f"relay.internal:{pinned.address.split(':')[1]}").start()
waits = []
for _ in range(3):
    time.sleep(3)
    pinned.start()
    began = time.time()
    until(lambda: node.status()["pins"][0]["linked"], 60, 0.2)
    waits.append(round(time.time() - began, 1))
    pinned.kill()
    if waits[-1] > 30:
        break
say("seconds until the pin was linked (60 is never):", waits)
sys.exit(1 if max(waits) > 30 else 0)
