"""N102: A pinned listener moves, with its key file, and another takes its address. The pin is never dialled, and shows as linked.

In the control the one that moves has no key file.
"""

import sys

from harness import CONTROL, ROOT, Node, free_address, make, need, say, until

pinned, elsewhere = free_address(), free_address()
old = Node("old", "--outbound", "0", *([] if CONTROL else ["--key-file", ROOT / "key"])).start("--listen", pinned)
node = Node("node", "--peer", pinned, "--seed", elsewhere).start()
need(until(node.is_ready))
old.stop()
old.start("--listen", elsewhere)
need(until(lambda: [it["dialled"] for it in node.status()["links"]] == [elsewhere]))
new = Node("new").start("--listen", pinned)
payment = new.pay(make())
has_come = until(lambda: node.holds(payment), 40, 0.2)
status = node.status()
say("pins:", status["pins"], "links:", [it["dialled"] for it in status["links"]], "GET:", node.get(payment))
sys.exit(0 if has_come else 1)
