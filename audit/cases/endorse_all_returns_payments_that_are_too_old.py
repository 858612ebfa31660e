"""N1407: a payer at the default limit of 60 a minute gives Python's `endorse_all` a payroll of 200.

It returns after 140 s with 200 transactions and no error. The first 80 or so are then too old for any node, though they are
submitted at once, and each has counted against the limit. In the control there are 70. It needs `cryptography`.
"""

import subprocess
import sys

import packages
from harness import CONTROL, Node, need, say
from sponsoring import OWNER, TOKEN, Sponsor

SOURCE = """
import sys, tidewire
api, address, token, owner, count = sys.argv[1:]
wallet = tidewire.Wallet(tidewire.Signer(bytes(range(32)), owner=owner), [tidewire.Sponsor(address, token)])
results = wallet.endorse_all([(b"%d: wages" % it, []) for it in range(int(count))])
with tidewire.Submitter([api], until="accepted") as submitter:
    for it in [submitter.submit_transaction(it) for it in results if isinstance(it, tidewire.Transaction)]:
        print(type(it.exception()).__name__ if it.exception() else "accepted")
print("end")
"""

count, node = 70 if CONTROL else 200, Node("node", "--owner", OWNER).start()
sponsor = Sponsor("bank", f'[shop]\ntoken = "{TOKEN}"\ntotal-per-minute = 100_000\n').start(node.api)
payer, lines = packages.start(
    "python", {"python": SOURCE}, node.api, sponsor.address, TOKEN, OWNER, count, stderr=subprocess.DEVNULL
)
need(payer.wait(220) == 0 and lines()[-1:] == [["end"]], "the wallet has failed")
outcomes = [it[0] for it in lines()[:-1]]
say(f"of {count}, it has returned {len(outcomes)} as endorsed:", {it: outcomes.count(it) for it in set(outcomes)})
sys.exit(1 if "Outdated" in outcomes else 0)
