"""W1404: The `Unconfirmed` of a package's `Wallet.pay` does not carry the transaction, so the advice to send that again cannot be followed.

`pay` gives no submission either. The node is down for longer than the patience. With --control it is up. Python needs its extra `signing`.
"""

import sys

import packages
import sponsoring
from harness import CONTROL, ROOT, Node, need, say

SOURCES = {
    "python": """
import pathlib, sys, tidewire
_, api, sponsor, key, owner = sys.argv
wallet = tidewire.Wallet(tidewire.Signer(pathlib.Path(key).read_text(), owner=owner), [sponsor])
with tidewire.Submitter([api], until="accepted", patience=1) as submitter:
    try:
        print("paid", wallet.pay(submitter, b"1: Ada pays Ben 10").id)
    except tidewire.Unconfirmed as error:
        print("unconfirmed", error.transaction.id if hasattr(error, "transaction") else "nothing")
""",
    "typescript": """
import { readFileSync } from "node:fs";
import { Signer, Submitter, Unconfirmed, Wallet } from "tidewire";
const [api, sponsor, key, owner] = process.argv.slice(2);
const wallet = new Wallet(await Signer.create(readFileSync(key, "utf8"), { owner }), [sponsor]);
try {
  console.log("paid", (await wallet.pay(new Submitter([api], { until: "accepted", patienceMs: 1000 }), Buffer.from("2: Ada pays Cy 4"))).id);
} catch (error) {
  if (error instanceof Unconfirmed) console.log("unconfirmed", error.transaction?.id ?? "nothing");
}
""",
}

languages, node = packages.languages(), Node("node", "--owner", sponsoring.OWNER).start()
payer = sponsoring.tidewire("key", "new", ROOT / "payer.key")
sponsor = sponsoring.Sponsor("bank", f'[payer]\nkeys = ["{payer}"]\n').start(node.api)
if not CONTROL:
    node.kill()
is_kept = True
for language in languages:
    process, lines = packages.start(language, SOURCES, node.api, sponsor.address, ROOT / "payer.key", sponsoring.OWNER)
    process.wait(60)
    need(lines(), f"the {language} program has failed")
    [(outcome, carried)] = lines()
    say(f"{language}: {outcome}, with {carried}")
    is_kept &= carried != "nothing"
sys.exit(0 if is_kept else 1)
