"""H19: A stranger makes a second valid transaction of an overheard payment, and uses up its payer's limit, if the payer
has two sponsors.

The payer's signature does not name the sponsor. docs/validator.md says that both attacks fail.
"""

import json
import os
import subprocess
import sys
import time

from harness import BINARY, ROOT, Node, id_of, say, spawn, until

Node.timeout_s = 15

NODE, SPONSOR, WALLET = (
    os.path.join(os.path.dirname(BINARY), f"payments-{name}") for name in ["node", "sponsor", "wallet"]
)
wallet = lambda *words: subprocess.run([WALLET, *map(str, words)], capture_output=True)
keys = {name: wallet("new-key", ROOT / name).stdout.decode() for name in ["bank", "post", "alice", "bob"]}
(ROOT / "sponsors").write_text(keys["bank"] + keys["post"])
(ROOT / "payers").write_text(keys["alice"])
node, bank, post = Node("node", program=NODE).start("--rule-file", ROOT / "sponsors"), Node("bank"), Node("post")
for name, sponsor in [("bank", bank), ("post", post)]:
    spawn(
        SPONSOR,
        "--key",
        ROOT / name,
        "--payers",
        ROOT / "payers",
        "--per-minute",
        1,
        "--listen",
        sponsor.api,
        stdout=-1,
    ).stdout.readline()
pay = lambda sponsor: wallet(
    "pay", "--key", ROOT / "alice", "--to", keys["bob"].strip(), "--amount", 5, "--sponsor", sponsor.api
)

until(lambda: time.time() % 60 < 55, 6)
first = id_of(*node.accept([pay(bank).stdout]))
overheard = node.ask(f"/v1/transactions/{first}")[1]
status, replayed = post.ask("/v1/endorsements", overheard[:-96])
answer = json.loads(node.ask("/v1/transactions", replayed)[1]) if status == 200 else {}
say(
    f"the replay at the second sponsor: {status}; at the node: {answer.get('code')}; another ID: {answer.get('id', first) != first}"
)
say("Alice's own first payment through the second sponsor:", " ".join(pay(post).stderr.decode().split()) or "endorsed")
sys.exit(1 if answer.get("code") == "accepted" else 0)
