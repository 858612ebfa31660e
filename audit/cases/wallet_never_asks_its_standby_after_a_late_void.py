"""N1410: A `Wallet` that is told `void` over 30 s after `pay` began does not sign again, and never asks its sound standby.

Its patience is for sponsors, but counts the time that the submitter has waited for a node. The node cannot be reached for
35 s, and meanwhile the first sponsor is revoked. With --control it is out of reach for 10 s. Python needs `signing`.
"""

import sys
import time

import packages
import sponsoring
from harness import CONTROL, ROOT, Node, Proxy, need, say, until

SOURCES = {
    "python": """
import pathlib, sys, tidewire
_, api, first, standby, key, owner = sys.argv
wallet = tidewire.Wallet(tidewire.Signer(pathlib.Path(key).read_text(), owner=owner), [first, standby])
with tidewire.Submitter([api], until="accepted") as submitter:
    try:
        print("paid", wallet.pay(submitter, b"1: Ada pays Ben 10").id)
    except tidewire.TidewireError as error:
        print(type(error).__name__)
""",
    "typescript": """
import { readFileSync } from "node:fs";
import { Signer, Submitter, Wallet } from "tidewire";
const [api, first, standby, key, owner] = process.argv.slice(2);
const wallet = new Wallet(await Signer.create(readFileSync(key, "utf8"), { owner }), [first, standby]);
const paying = wallet.pay(new Submitter([api], { until: "accepted" }), Buffer.from("2: Ada pays Cy 4"));
console.log(await paying.then(() => "paid", (error) => error.constructor.name));
""",
}

languages, node = packages.languages(), Node("node", "--owner", sponsoring.OWNER).start()
payer = sponsoring.tidewire("key", "new", ROOT / "payer.key")
customers = f'[payer]\nkeys = ["{payer}"]\n'
first, standby = (sponsoring.Sponsor(it, customers).start(node.api) for it in ("first", "standby"))
back_at = time.time() + (10 if CONTROL else 35)
way = Proxy(lambda: node.api if time.time() > back_at else None)
arguments = [way.address, first.address, standby.address, ROOT / "payer.key", sponsoring.OWNER]
payers = {it: packages.start(it, SOURCES, *arguments) for it in languages}
need(until(lambda: b'code="endorsed"} 2' in first.ask("/metrics")[1], 8), "the first sponsor has not endorsed both")
sponsoring.tidewire("revoke", "--owner-key", sponsoring.OWNER_KEY, "--sponsor", first.key, "--api", node.api)
is_kept = True
for language, (process, lines) in payers.items():
    process.wait(90)
    need(lines(), f"the {language} program has failed")
    say(f"{language}: {lines()[0][0]}")
    is_kept &= lines()[0][0] == "paid"
sys.exit(0 if is_kept else 1)
