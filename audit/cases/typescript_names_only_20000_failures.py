"""W355: TypeScript's README: failures that the program never looked at are named at its end. Beyond 20,000 they are dropped without a word.

In the control there are 15,000.
"""

import sys

import packages
from customers import customers_file, token
from harness import CONTROL, ROOT, Node, say

SOURCE = """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter([new Node(process.argv[2], process.argv[3])]);
for (let number = 0; number < +process.argv[4]; number++) await submitter.submit(Buffer.from(`wages ${number}`));
"""

count = 15_000 if CONTROL else 25_000
node = Node("node", "--customers-file", customers_file(payer='scopes = ["read"]')).start()
errors = (ROOT / "errors").open("w")
payer, _ = packages.start("typescript", {"typescript": SOURCE}, node.api, token("payer"), count, stderr=errors)
payer.wait(90)
lines = (ROOT / "errors").read_text().splitlines()
say(f"status {payer.returncode}; {count} have failed, and standard error has {len(lines)} lines")
sys.exit(1 if len(lines) < count else 0)
