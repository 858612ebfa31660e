"""W1262: `pay --print` writes to a full disk. If the transaction has no byte 0x0a, it exits with 0 and says nothing.

Standard output is buffered by lines and never flushed. In the control the output can be written.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say
from sponsoring import OWNER, TOKEN, Sponsor, tidewire


def pay(sponsor: Sponsor, api: str, *more: str) -> list[str]:
    """The command line of `tidewire pay`."""
    who = ["--payer-key", ROOT / "payer.key", "--owner", OWNER, "--sponsor-token-file", ROOT / "token"]
    return [str(it) for it in [BINARY, "pay", *who, "--sponsor", sponsor.address, "--api", api, *more]]


tidewire("key", "new", ROOT / "payer.key")
(ROOT / "token").write_text(TOKEN)
node, silent = Node("node", "--owner", OWNER).start(), 0
for number in range(12):
    # Whether that byte occurs depends on the keys and the grant.
    (ROOT / "payer.key").unlink()
    tidewire("key", "new", ROOT / "payer.key")
    sponsor = Sponsor(f"bank-{number}").start(node.api)
    for serial in range(4):
        with open(ROOT / "saved" if CONTROL else "/dev/full", "wb") as output:
            done = subprocess.run(
                pay(sponsor, node.api, "--print"),
                input=b"%d: rent" % serial,
                stdout=output,
                stderr=subprocess.PIPE,
                timeout=60,
                check=False,
            )
        need(done.returncode == 0 or b"space" in done.stderr, done.stderr)
        silent += done.returncode == 0 and os.stat(output.name).st_size < 282
    sponsor.kill()
say(f"{silent} of 48 runs have exited with 0 and written nothing")
sys.exit(1 if silent else 0)
