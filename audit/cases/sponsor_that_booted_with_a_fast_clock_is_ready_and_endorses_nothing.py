"""H1457. A machine boots with its clock 3 h ahead. Its node has reached no peer yet, and is `busy` since nobody has told it the time.

The sponsor beside it takes that node's time as confirmed, and puts its book 3 h ahead. The clock is put right within seconds.
The sponsor then endorses nothing for 3 h, also after a restart. `/readyz` is 200, and neither log nor metrics show a fault.
In the control the clock is right.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say, until
from sponsoring import OWNER, TOKEN, Sponsor, tidewire


def pay(sponsor: Sponsor, api: str, *more: str) -> list[str]:
    """The command line of `tidewire pay`."""
    who = ["--payer-key", ROOT / "payer.key", "--owner", OWNER, "--sponsor-token-file", ROOT / "token"]
    return [str(it) for it in [BINARY, "pay", *who, "--sponsor", sponsor.address, "--api", api, *more]]


tidewire("key", "new", ROOT / "payer.key")
(ROOT / "token").write_text(TOKEN)
seed = Node("seed", "--owner", OWNER, listens=True)
node = Node("node", "--owner", OWNER, seed).set_clock_error(0 if CONTROL else 3 * 3_600_000).start()
sponsor = Sponsor("bank")
sponsor.environment = node.environment
say("the node is busy:", node.status()["busy"])
process = sponsor.launch(node.api)
need(until(lambda: process.poll() is not None or sponsor.ask("/healthz")[0] == 200))
node.set_clock_error(0)
seed.start()
need(until(lambda: node.is_ready() and not node.status()["busy"], 90), "the node has not recovered")
sponsor.kill()
before = sponsor.log.read_text()
sponsor.start(node.api)
done = subprocess.run(
    pay(sponsor, node.api, "--patience", "10s"), input="1: rent", capture_output=True, text=True, timeout=60, check=False
)
say(f"pay: status {done.returncode}; {done.stderr.strip()!r}")
say("/readyz:", sponsor.ask("/readyz"), "; the log:", sponsor.log.read_text().removeprefix(before))
sys.exit(0 if done.returncode == 0 else 1)
