"""T312: With `follow: false`, TypeScript's follower counts the time that its caller takes over the last page as time in which no node served.

So if that was longer than the patience, one failed request ends it at once. In the control the caller is quick. Python passes.
"""

import sys

import packages
from harness import CONTROL, Gateway, Node, make, say

SOURCES = {
    "python": """
import sys, time, tidewire
for page in tidewire.Follower([sys.argv[1]], follow=False, patience=2):
    time.sleep(int(sys.argv[2]) if page.transactions else 0)
""",
    "typescript": """
import { Follower } from "tidewire";
for await (const page of new Follower([process.argv[2]], { follow: false, patienceMs: 2000 })) {
  if (page.transactions.length > 0) await new Promise((wake) => setTimeout(wake, 1000 * process.argv[3]));
}
""",
}


def failing_once() -> Gateway:
    refusals = iter([None, (502, b"Bad Gateway")])
    return Gateway(node, lambda _: next(refusals, None))


node = Node("node").start()
node.pay(make())
statuses = {
    it: packages.start(it, SOURCES, failing_once().api, 0 if CONTROL else 3)[0].wait(30) for it in packages.languages()
}
say("they have ended with", statuses)
sys.exit(1 if any(statuses.values()) else 0)
