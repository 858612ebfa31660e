"""H19: A stranger makes a second valid transaction of an overheard payment, and uses up its payer's limit, if the payer
has two sponsors.

The stranger has the draft, and even the whole request that the first sponsor was sent. docs/grant-formats.md says that both fail.
"""

import json
import subprocess
import sys

from harness import BINARY, ROOT, Gateway, Node, framed, need, say
from sponsoring import OWNER, Sponsor, tidewire


def pay(address: str) -> bytes:
    command = [BINARY, "pay", "--print", "--payer-key", str(ROOT / "alice"), "--owner", OWNER, "--sponsor", address]
    return subprocess.run([*command, "--patience", "10s"], input=b"rent", stdout=subprocess.PIPE, check=False).stdout


alice = f'[alice]\nkeys = ["{tidewire("key", "new", ROOT / "alice")}"]\nper-minute = 1\n'
node = Node("node", "--owner", OWNER).start()
bank, post = (Sponsor(name, alice).start(node.api) for name in ["bank", "post"])
requests: list[str] = []
wire = Node("the bank, as the eavesdropper reaches it")
wire.api = bank.address
[first] = node.accept([pay(Gateway(wire, requests.append).api)])
path, body = requests[-1].split()[1], framed([first[:-176]])

again = json.loads(bank.ask(path, body, token=None)[1])["results"][0]
need(again.get("tail") == first[-176:].hex(), "the request was not overheard, or a repeat is not free")
statuses = [post.ask(it, body, token=None)[0] for it in ["/v1/endorsements", path]]
is_endorsed = bool(pay(post.address))
say(f"the replays at the second sponsor: {statuses}; Alice's own first payment through it is endorsed: {is_endorsed}")
sys.exit(statuses != [401, 409] or not is_endorsed)
