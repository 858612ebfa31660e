"""W1468. Two sponsors were revoked over a `ttl` ago, on a network of one. One bit of the file `voids` flips, in
one line. That file has no second copy. Each line carries the owner's signature, but the node drops all, and overwrites
the file. Both leaked keys pay again.

In the control no bit flips.
"""

import sys
import time

from harness import CONTROL, Node, need, now, say
from sponsoring import OWNER, OWNER_KEY, Sponsor, draft, tidewire

node = Node("node", "--owner", OWNER, "--ttl", "8s", "--max-clock-error", "2s").start()
hideout = Node("hideout", "--owner", OWNER).start()
thieves = [Sponsor(name).start(hideout.api) for name in ("first", "second")]
for thief in thieves:
    thief.one_payment()
    tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", thief.key, "--api", node.api)
time.sleep(20)
need(node.stop() == 0)
voids = node.folder / "voids"
if not CONTROL:
    text = bytearray(voids.read_bytes())
    text[-20] ^= 1
    voids.write_bytes(text)
node.start()
time.sleep(2)
answers = [node.submit(thief.endorse([draft(now())])[0]) for thief in thieves]
say("the thieves get", answers, "; voids:", len(node.status()["owner"]["voids"]), "; bytes:", voids.stat().st_size)
sys.exit(int(answers != ["void", "void"]))
