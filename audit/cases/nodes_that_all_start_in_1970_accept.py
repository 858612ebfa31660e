"""L10: Two nodes whose machines have both lost their clocks confirm each other, and accept payments that expire when those are set.

With --control the node is alone.
"""

from harness import *

ERROR_MS = 1_000_000 - now()
peers = [] if CONTROL else [Node("peer", "--no-discovery", listens=True).set_clock_error(ERROR_MS).start()]
node = Node("node", "--no-discovery", *peers).set_clock_error(ERROR_MS).start()
has_accepted = until(lambda: node.submit(make(created=now() + ERROR_MS)) == "accepted", 15, 0.2)
say("in 1970 it accepts:", has_accepted)
[it.set_clock_error(0) for it in NODES]
need(until(lambda: node.submit(make()) == "accepted", 20, 0.2), "it did not recover")
sys.exit(has_accepted)
