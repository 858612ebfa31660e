"""N108: A package's backlog that takes over twice `max-clock-error` at the customer's limit never gets through.

The payer does what each error says. Nothing fails. The control's backlog is of 1.5 times that time.
With `--defaults` the node has its default of 2 minutes, and the case takes 20.
"""

import sys

import packages
from customers import customers_file, token
from harness import CONTROL, Node, say, until

ERROR_S, RATE = (120 if "--defaults" in sys.argv else 10), 50
COUNT = int(RATE * ERROR_S * (1.5 if CONTROL else 3))
SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(sys.argv[1], sys.argv[2])], until="accepted")
payloads = [b"wages %d" % number for number in range(int(sys.argv[3]))]
submissions = [(it, submitter.submit(it)) for it in payloads]
for payload, submission in submissions:
    error = submission.exception()
    print(type(error).__name__ if error else "paid")
    if type(error).__name__ == "Outdated":
        submissions.append((payload, submitter.submit(payload)))
    elif error:
        submissions.append((payload, submitter.submit_transaction(submission.transaction)))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter([new Node(process.argv[2], process.argv[3])], { until: "accepted" });
async function pay(submitting) {
  const { result, transaction } = await submitting;
  const outcome = await result.then(() => "paid", (error) => error.constructor.name);
  console.log(outcome);
  if (outcome === "Outdated") await pay(submitter.submit(transaction.payload));
  if (outcome === "Unconfirmed") await pay(submitter.submitTransaction(transaction));
}
await Promise.all(Array.from({ length: +process.argv[4] }, (_, n) => pay(submitter.submit(new TextEncoder().encode(`pay ${n}`)))));
""",
}

languages = packages.languages()
customers = customers_file(**{it: f"transactions-per-second = {RATE}" for it in languages})
node = Node("node", "--customers-file", customers, "--max-clock-error", f"{ERROR_S}s").start()
payers = {it: packages.start(it, SOURCES, node.api, token(it), COUNT) for it in languages}


def counts(word: str) -> dict[str, int]:
    return {name: lines().count([word]) for name, (_, lines) in payers.items()}


for _ in range(10):
    has_ended = until(lambda: all(process.poll() is not None for process, _ in payers.values()), ERROR_S)
    say(f"of {COUNT}: paid {counts('paid')}, Outdated {counts('Outdated')}, Unconfirmed {counts('Unconfirmed')}")
    if has_ended:
        break
sys.exit(0 if set(counts("paid").values()) == {COUNT} else 1)
