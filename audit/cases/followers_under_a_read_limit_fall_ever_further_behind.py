"""N133: Under `reads-per-second`, the packages' followers never get a listing, and fall ever further behind. `watch` keeps up.

A listing is asked for only right after a page, which has just used up the allowance. Its 429 is taken for a proxy that passes only pages.
In the control there is no limit.
"""

import sys
import time

import packages
from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
for page in tidewire.Follower([tidewire.Node(*sys.argv[1:3])]):
    print(len(page.transactions))
""",
    "typescript": """
import { Follower, Node } from "tidewire";
for await (const page of new Follower([new Node(process.argv[2], process.argv[3])])) console.log(`${page.transactions.length}`);
""",
}
RATE, SECONDS = 4000, int(next((it for it in sys.argv if it.isdecimal()), 30))

languages = packages.languages()
customers = customers_file(**dict.fromkeys([*languages, "watch"], "" if CONTROL else "reads-per-second = 2"))
hub = Node("hub", "--no-discovery", listens=True).start()
node = Node("node", hub, "--no-discovery", "--customers-file", customers).start()
need(until(node.is_ready))
followers = {it: packages.start(it, SOURCES, node.api, token(it))[1] for it in languages}
(ROOT / "token").write_text(token("watch"))
spawn(BINARY, "watch", "--api", node.api, "--api-token-file", ROOT / "token", stdout=(ROOT / "watched").open("w"))
time.sleep(1)
began, total = time.time(), 0
for step in range(1, 10 * SECONDS + 1):
    total += len(hub.accepted([make(size=100) for _ in range(RATE // 10)]))
    time.sleep(max(0, began + step / 10 - time.time()))
    if step % 100 == 0:
        behind = {name: total - sum(int(it[0]) for it in lines()) for name, lines in followers.items()}
        say(f"of {total}, behind by", behind, "and watch by", total - (ROOT / "watched").stat().st_size // 81)
sys.exit(1 if max(behind.values()) > 10 * RATE else 0)
