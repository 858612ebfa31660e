"""T312: With `follow` off, both packages' followers still count their caller's time over the last page, if any request failed before it.

The first node is down, the second gives the only page, and the caller takes longer than the patience. Then one failed request ends
the listing with `Unavailable`, without a second try. In the control the first node is not named.
"""

import sys

import packages
from harness import CONTROL, Gateway, Node, free_address, make, say

SOURCES = {
    "python": """
import sys, time, tidewire
for page in tidewire.Follower(sys.argv[1:], follow=False, patience=2):
    time.sleep(3 if page.transactions else 0)
""",
    "typescript": """
import { Follower } from "tidewire";
for await (const page of new Follower(process.argv.slice(2), { follow: false, patienceMs: 2000 })) {
  if (page.transactions.length > 0) await new Promise((wake) => setTimeout(wake, 3000));
}
""",
}


def failing_once() -> Gateway:
    refusals = iter([None, (502, b"Bad Gateway")])
    return Gateway(node, lambda _: next(refusals, None))


node = Node("node").start()
node.pay(make())
down = [] if CONTROL else [free_address()]
statuses = {it: packages.start(it, SOURCES, *down, failing_once().api)[0].wait(30) for it in packages.languages()}
say("they have ended with", statuses)
sys.exit(1 if any(statuses.values()) else 0)
