"""N118: Behind a TCP balancer, the TypeScript follower never leaves a node that is cut off, though new connections go to a sound one.

Python's moves. In the control the balancer also closes the old connections.
"""

import subprocess
import sys
import time

import packages
from harness import CONTROL, Node, Proxy, make, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
for page in tidewire.Follower(sys.argv[1:]):
    for transaction in page.transactions:
        print(transaction.id)
""",
    "typescript": """
import { Follower } from "tidewire";
for await (const page of new Follower(process.argv.slice(2))) for (const { id } of page.transactions) console.log(id);
""",
}

languages, is_cut = packages.languages(), False
sound = Node("sound", "--no-discovery", listens=True).start()
line = Proxy(lambda: None if is_cut else sound.address)
first, other = Node("first", line, "--no-discovery").start(), Node("other", sound, "--no-discovery").start()
need(until(lambda: first.is_ready() and sound.is_ready() and other.is_ready()))
balancer = Proxy(lambda: sound.api if is_cut else first.api)
outputs = {it: packages.start(it, SOURCES, balancer.address, stderr=subprocess.DEVNULL)[1] for it in languages}
before = sound.pay(make())
need(until(lambda: all([before] in lines() for lines in outputs.values())))
for _ in range(50):
    sound.pay(make())
    time.sleep(0.1)
is_cut = True
line.close()
if CONTROL:
    balancer.close()
after = sound.pay(make())
# The node's own customers go on paying.
is_kept = until(lambda: first.submit(make()) and all([after] in lines() for lines in outputs.values()), 90, 0.5)
say("has the payment:", {name: [after] in lines() for name, lines in outputs.items()})
sys.exit(0 if is_kept else 1)
