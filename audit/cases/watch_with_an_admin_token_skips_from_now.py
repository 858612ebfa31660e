"""W360: `watch --from now` has settings that name an `admin-token-file`. Its probe for a 401 comes before the follower is made, so
"now" is the probe's end. What the node admits until then is skipped without a word.

The proxy before the node is out for 3 s. With --slow nothing fails, and a connection only takes 1.5 s to open.
In the control the settings name no admin token.
"""

import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, Proxy, make, need, say, spawn, until


def choose() -> str | None:
    if "--slow" in sys.argv:
        time.sleep(1.5)
    elif time.time() < began + 3:
        return None
    return str(node.api)


(ROOT / "admin").write_text("a" * 32)
node = Node("node", "--admin-token-file", ROOT / "admin").start()
lines = [f'api = "{Proxy(choose).address}"', *['admin-token-file = "admin"'] * (not CONTROL)]
(settings := ROOT / "tidewire.toml").write_text("\n".join(lines))
began: float = time.time()
with (shown := ROOT / "shown").open("w") as output:
    spawn(BINARY, "watch", "--from", "now", "--config", settings, stdout=output)
time.sleep(0.8)
paid: list[str] = [node.pay(make()) for _ in range(20)]
time.sleep(6)
last: str = node.pay(make())
need(until(lambda: last in shown.read_text()), "the follower gives nothing")
skipped: int = sum(it not in shown.read_text() for it in paid)
say(f"it skipped {skipped} of 20 payments that were accepted 0.8 s after its start")
sys.exit(int(skipped > 0))
