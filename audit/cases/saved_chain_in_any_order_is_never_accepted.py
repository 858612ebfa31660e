"""N116: A wallet that has saved a chain, and after a crash submits it in the order of its folder, gets hardly any of it accepted.

The node is healthy, and the submitter has every link. The control submits parents first.
"""

import random
import subprocess
import sys

import packages
from harness import BINARY, CONTROL, ROOT, Node, make, say, spawn, until

COUNT = 3000
SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    submissions = [submitter.submit_transaction(tidewire.Transaction(bytes.fromhex(it))) for it in open(sys.argv[2])]
for submission in submissions:
    print(type(submission.exception()).__name__ if submission.exception() else "paid")
""",
    "typescript": """
import { readFileSync } from "node:fs";
import { Submitter, Transaction } from "tidewire";
const [submitter, results] = [new Submitter([process.argv[2]], { until: "accepted" }), []];
for (const line of readFileSync(process.argv[3], "utf8").trim().split("\\n")) {
  const { result } = await submitter.submitTransaction(await Transaction.parse(Buffer.from(line, "hex")));
  results.push(result.then(() => "paid", (error) => error.constructor.name));
}
for (const result of results) console.log(await result);
""",
}

languages, node = packages.languages(), Node("node").start()
wallets: dict[str, packages.Program] = {}
for language in [*languages, "command"]:
    chain = [make()]
    while len(chain) < COUNT:
        chain.append(make([chain[-1]]))
    if not CONTROL:
        random.Random(1).shuffle(chain)
    (ROOT / f"{language}.saved").write_text("".join(f"{it.hex()}\n" for it in chain))
    if language == "command":
        words = ["submit", "--api", node.api, "--whole", "-f", "hex", ROOT / "command.saved"]
        wallets[language] = spawn(BINARY, *words, stdout=subprocess.DEVNULL), list
    else:
        wallets[language] = packages.start(language, SOURCES, node.api, ROOT / f"{language}.saved")
until(lambda: all(process.poll() is not None for process, _ in wallets.values()), 300)
for name, (_, lines) in wallets.items():
    say(name, {word: lines().count([word]) for word in ("paid", "Unconfirmed", "Outdated")})
sys.exit(0 if node.status()["transactions"] == COUNT * len(wallets) else 1)
