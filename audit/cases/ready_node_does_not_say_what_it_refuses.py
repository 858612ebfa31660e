"""W187: a holder with a thin uplink dies in the middle of a backlog. Its peer refuses digests from then on, and so does that one's
peer, which never met the holder and has another that is sure. Both are ready, and each has to say what it may lack.
"""

import sys
import time

from harness import Node, make, need, say, until

holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listens=True).start()
backlog = holder.accept([make(size=4000) for _ in range(1000)])
sure = Node("sure", "--no-discovery", listens=True).start()
near = Node("near", "--no-discovery", holder, sure, listens=True).start()
need(until(lambda: near.status()["transactions"] > 20), "nothing came")
holder.kill()
other = Node("other", "--no-discovery", listens=True).start()
far = Node("far", "--no-discovery", near, other).start()
need(until(lambda: near.is_ready() and far.is_ready(), 90, 0.2), "they did not become ready")
need(near.status()["transactions"] < len(backlog), "all of it came")

silent = 0
for _ in range(5):
    for node in (near, far):
        need(node.ask("/v1/digest")[0] == 503, "a digest was given")
        status, (code, body) = node.status(), node.ask("/readyz")
        silent += not (status["partial"] and status.get("may_lack") and (code != 200 or b"may lack" in body))
    time.sleep(1)
say(far.ask("/readyz")[1], far.status().get("may_lack"))
print(f"a node refused a digest and did not say what it may lack: {silent} of 10")
sys.exit(int(silent > 0))
