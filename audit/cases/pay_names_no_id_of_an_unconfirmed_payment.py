"""W1261: a node pauses for longer than the patience of `pay`, and then accepts the payment.

`pay` exits with 3, and its ID is nowhere, so the payer can neither look it up nor send the same bytes again. `submit` names
it. In the control the node does not pause.
"""

import json
import signal
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say, until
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
if not CONTROL:
    node.process.send_signal(signal.SIGSTOP)
done = subprocess.run(
    pay(sponsor, node.api, "--patience", "2s"), input="1: rent", capture_output=True, text=True, timeout=60, check=False
)
node.process.send_signal(signal.SIGCONT)
need(until(lambda: held(node), 10), f"the payment never reached the node: {done.stderr}")
say(
    f"the node holds {held(node)[0]}; status {done.returncode}; it has printed: {(done.stdout + done.stderr).strip()!r}"
)
sys.exit(0 if held(node)[0] in done.stdout + done.stderr else 1)
