"""T245: A TypeScript payer hands over 300,000 payments with `Promise.all`. The waiting calls take its processor, so most grow too old.

The control awaits each `submit` before the next.
"""

import sys

import packages
from harness import CONTROL, Node, say, until

COUNT = 300_000
SOURCE = """
import { Submitter } from "tidewire";
const [submitter, results, counts] = [new Submitter([process.argv[2]], { until: "accepted" }), [], {}];
for (let number = 0; number < +process.argv[3]; number++) {
  const submitting = submitter.submit(new TextEncoder().encode(`pay ${number}`));
  if (number === 0 || process.argv[4] === "True") await submitting;
  results.push(submitting.then((it) => it.result).then(() => "paid", (error) => error.constructor.name));
}
for (const outcome of await Promise.all(results)) counts[outcome] = (counts[outcome] ?? 0) + 1;
console.log(JSON.stringify(counts));
"""

packages.typescript()
node = Node("node").start()
process, lines = packages.start("typescript", {"typescript": SOURCE}, node.api, COUNT, CONTROL)
until(lambda: process.poll() is not None, 420)
say(f"the node holds {node.status()['transactions']} of {COUNT}:", lines())
sys.exit(0 if node.status()["transactions"] == COUNT else 1)
