"""W1264: The program that feeds `pay` fails, and writes nothing. `pay` signs and submits empty terms, prints an ID and exits with 0.

`submit` refuses the same input with "the input is empty". In the control there are terms.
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
done = subprocess.run(
    pay(sponsor, node.api), input="1: rent" if CONTROL else "", capture_output=True, text=True, timeout=60, check=False
)
say(
    f"status {done.returncode}; the node holds {len(held(node))}; it has printed {(done.stdout + done.stderr).strip()!r}"
)
need(not CONTROL or done.returncode == 0, done.stderr)
sys.exit(1 if not CONTROL and (done.returncode == 0 or held(node)) else 0)
