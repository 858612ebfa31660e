"""W297: a node denies the backlog of a dead peer, since another that shares its `key-file` is taken for it.

Two listeners run side by side with one key, at different addresses. One is delivering a backlog when it is killed. With --control each
has its own key.
"""

import json
import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, id_of, make, need, now, say, until

holder = Node("holder", "--no-discovery", "--key-file", ROOT / "key", "--max-upload", "200kB", listens=True).start()
payments = holder.accept([make(created=now() - 60_000 + 3 * it) for it in range(15_000)])
if not CONTROL:
    shutil.copy(ROOT / "key", ROOT / "second-key")
twin = Node("twin", "--no-discovery", "--key-file", ROOT / "second-key", listens=True)
node = Node("node", "--no-discovery", holder, twin).start()
need(until(lambda: node.status()["transactions"] >= 500), "the backlog does not come")
twin.start()
need(until(lambda: node.status()["transactions"] >= 3000), "the backlog does not come")
say("its peers:", node.status()["peers"])
holder.kill()

question = json.dumps({"ids": [id_of(it) for it in payments[::75]]}).encode()


def denied() -> int:
    return sum(it["state"] == "absent" for it in node.json("/v1/lookups", question).get("results", []))


began = time.time()
until(denied, 50, 1)
count = denied()
say(f"{time.time() - began:.0f} s after the kill; ready: {node.is_ready()}; digest: {node.json('/v1/digest').get('count', 'refused')}")
print(f"of 200 accepted payments, denied: {count}")
sys.exit(1 if count else 0)
