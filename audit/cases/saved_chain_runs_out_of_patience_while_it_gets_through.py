"""T265: A saved chain is submitted in any order, under a limit. The packages give most of it up, though 50 a second are getting through.

600 payments need 12 s, and the patience is 5 s. In the control parents are submitted first.
"""

import collections
import random
import sys

import packages
from customers import customers_file, token
from harness import CONTROL, ROOT, Node, make, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(sys.argv[1], sys.argv[2])], patience=5)
for it in [submitter.submit_transaction(tidewire.Transaction(bytes.fromhex(it))) for it in open(sys.argv[3])]:
    print(type(it.exception()).__name__ if it.exception() else "paid")
""",
    "typescript": """
import fs from "node:fs";
import { Node, Submitter, Transaction } from "tidewire";
const submitter = new Submitter([new Node(process.argv[2], process.argv[3])], { patienceMs: 5000 });
for (const line of fs.readFileSync(process.argv[4], "utf8").trim().split("\\n")) {
  const { result } = await submitter.submitTransaction(await Transaction.parse(Buffer.from(line, "hex")));
  result.then(() => "paid", (error) => error.constructor.name).then(console.log);
}
""",
}

languages, payers = packages.languages(), {}
customers = customers_file(**{it: "transactions-per-second = 50" for it in languages})
hub = Node("hub", "--no-discovery", listens=True).start()
node = Node("node", hub, "--no-discovery", "--customers-file", customers).start()
need(until(node.is_ready))
for language in languages:
    chain: list[bytes] = []
    for _ in range(600):
        chain.append(make(chain[-1:]))
    if not CONTROL:
        random.Random(1).shuffle(chain)
    (ROOT / f"{language}.hex").write_text("".join(f"{it.hex()}\n" for it in chain))
    payers[language] = packages.start(language, SOURCES, node.api, token(language), ROOT / f"{language}.hex")
until(lambda: all(process.poll() is not None for process, _ in payers.values()), 45)
for name, (_, lines) in payers.items():
    say(name, dict(collections.Counter(it[0] for it in lines())))
sys.exit(0 if all(lines().count(["paid"]) == 600 for _, lines in payers.values()) else 1)
