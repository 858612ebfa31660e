"""N127: A follower from "now" is made, a payment comes, and the node's clock is stepped 2 s ahead before the first page is read, 5 s later.

The payment is never given. In the control the clock is left alone.
"""

import subprocess
import sys
import time

import packages
from harness import CONTROL, Node, make, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
follower = tidewire.Follower(sys.argv[1:], start="now")
print("made")
sys.stdin.read()
for page in follower:
    for it in page.transactions:
        print(it.id)
""",
    "typescript": """
import { Follower } from "tidewire";
const follower = new Follower(process.argv.slice(2), { start: "now" });
console.log("made");
await process.stdin.toArray();
for await (const page of follower) for (const it of page.transactions) console.log(it.id);
""",
}

languages, node = packages.languages(), Node("node").set_clock_error(-2000).start()
followers = {it: packages.start(it, SOURCES, node.api, stdin=subprocess.PIPE) for it in languages}
need(until(lambda: all(lines() for _, lines in followers.values())))
first = node.pay(make())
time.sleep(5)
if not CONTROL:
    node.set_clock_error(0)
for process, _ in followers.values():
    process.stdin.close()
last = node.pay(make())
need(until(lambda: all([last] in lines() for _, lines in followers.values())))
given = {name: [first] in lines() for name, (_, lines) in followers.items()}
say("given the first payment:", given)
sys.exit(0 if all(given.values()) else 1)
