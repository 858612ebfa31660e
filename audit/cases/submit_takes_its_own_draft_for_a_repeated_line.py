"""W340: `submit --whole --outbox` is given one transaction twice, with a wrong token. It blames "another process", and keeps the rejected one for later runs.

In the control the two lines differ.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

(ROOT / "right").write_text("the-right-token-0123456789")
(ROOT / "wrong").write_text("the-wrong-token-0123456789")
hub = Node("hub", "--no-discovery", listens=True).start()
node = Node("node", hub, "--no-discovery", "--api-token-file", ROOT / "right").start()
need(until(node.is_ready))


def submit(token: str, transactions: list[bytes]) -> subprocess.CompletedProcess[str]:
    words = ["--api", node.api, "--api-token-file", ROOT / token, "--outbox", ROOT / "outbox", "--patience", "1s"]
    command, lines = [BINARY, "submit", "--whole", "-f", "hex", *map(str, words)], [it.hex() for it in transactions]
    return subprocess.run(command, input="\n".join(lines) + "\n", capture_output=True, text=True, check=False)


payment = make()
rejected = submit("wrong", [payment, make() if CONTROL else payment])
say("status", rejected.returncode, rejected.stderr)
submit("right", [make([payment])])
has_spread = until(lambda: hub.get(payment) == 200, 1)
say("it has spread:", has_spread)
sys.exit(1 if has_spread or rejected.returncode != 1 else 0)
