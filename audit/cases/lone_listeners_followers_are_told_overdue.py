"""W327: A listener that has had no peer yet runs for over a `ttl` (10 s). Its followers keep up and get every payment, but each page says `overdue`.

In the control it does not listen.
"""

import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn

node = Node("node", "--ttl", "10s", "--max-clock-error", "2s", listens=not CONTROL).start()
with open(ROOT / "output", "w") as output:
    spawn(BINARY, "watch", "--api", node.api, stdout=output, stderr=output)
after: str = ""
overdue: int = 0
for _ in range(25):
    paid = node.pay(make())
    page = node.json(f"/v1/admissions/page?partial=true&wait=2s{after}")
    need([it["id"] for it in page["admissions"]] == [paid], "the follower did not keep up")
    after, overdue = f"&after={page['next']}", overdue + page["overdue"]
    time.sleep(1)
has_warned: bool = "expired" in (ROOT / "output").read_text()
say(f"25 of 25 payments were read at once; pages with `overdue`: {overdue}; `watch` has warned: {has_warned}")
sys.exit(1 if overdue or has_warned else 0)
