"""N126: A follower from "now" needs two answers in a row if one takes over 20 ms. At one read a second it never gets them, and gives nothing.

With `--balancer` there is no limit, but two nodes take turns and one is down. In the control the followers begin at the pool's start.
"""

import itertools
import subprocess
import sys

import packages
from customers import customers_file, token
from delay import Line
from harness import CONTROL, Gateway, Node, make, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
follower = tidewire.Follower([tidewire.Node(sys.argv[1], sys.argv[2])], start=sys.argv[3] or None)
print("made")
try:
    for page in follower:
        for it in page.transactions:
            print(it.id)
except tidewire.TidewireError as error:
    print(type(error).__name__)
""",
    "typescript": """
import { Follower, Node } from "tidewire";
const follower = new Follower([new Node(process.argv[2], process.argv[3])], { start: process.argv[4] || undefined });
console.log("made");
try {
  for await (const page of follower) for (const it of page.transactions) console.log(it.id);
} catch (error) {
  console.log(error.constructor.name);
}
""",
}

languages, has_balancer = packages.languages(), "--balancer" in sys.argv
customers = customers_file(**{it: "" if has_balancer else "reads-per-second = 1" for it in languages})
hub = Node("hub", "--no-discovery", listens=True).start()
node = Node("node", hub, "--no-discovery", "--customers-file", customers).start()
need(until(node.is_ready))


def address() -> str:
    """It is a round trip of 40 ms away."""
    turns = itertools.cycle([None, (502, b"Bad Gateway")])
    api = Gateway(node, lambda _: next(turns)).api if has_balancer else node.api
    line = Line(lambda: api)
    line.delay_s = 0.02
    return line.address


start = "" if CONTROL else "now"
followers = {
    it: packages.start(it, SOURCES, address(), token(it), start, stderr=subprocess.DEVNULL) for it in languages
}
need(until(lambda: all(lines() for _, lines in followers.values())))
paid = hub.pay(make())
until(lambda: all(len(lines()) > 1 for _, lines in followers.values()), 60)
say({name: ["given" if it == [paid] else it[0] for it in lines()[1:]] for name, (_, lines) in followers.items()})
sys.exit(0 if all([paid] in lines() for _, lines in followers.values()) else 1)
