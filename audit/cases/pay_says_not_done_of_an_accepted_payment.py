"""W1260: `pay` cannot print its ID, since the disk of its output is full. The payment is accepted and spreads.

`pay` exits with 1, which says "not done", and names no ID. Its help promises 3. In the control the output can be written.
"""

import json
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say
from sponsoring import OWNER, TOKEN, Sponsor, tidewire


def held(node: Node) -> list[str]:
    return [json.loads(it)["id"] for it in node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()]


def pay(sponsor: Sponsor, api: str, *more: str) -> list[str]:
    """The command line of `tidewire pay`."""
    who = ["--payer-key", ROOT / "payer.key", "--owner", OWNER, "--sponsor-token-file", ROOT / "token"]
    return [str(it) for it in [BINARY, "pay", *who, "--sponsor", sponsor.address, "--api", api, *more]]


tidewire("key", "new", ROOT / "payer.key")
(ROOT / "token").write_text(TOKEN)
node = Node("node", "--owner", OWNER).start()
sponsor = Sponsor("bank").start(node.api)
with open(ROOT / "paid" if CONTROL else "/dev/full", "w") as output:
    done = subprocess.run(
        pay(sponsor, node.api), input="1: rent", stdout=output, stderr=subprocess.PIPE, text=True, timeout=60, check=False
    )
need(len(ids := held(node)) == 1, f"the payment was not accepted: {done.stderr}")
say(f"the node holds it; status {done.returncode}; standard error: {done.stderr.strip()!r}")
sys.exit(0 if done.returncode == (0 if CONTROL else 3) and (CONTROL or ids[0] in done.stderr) else 1)
