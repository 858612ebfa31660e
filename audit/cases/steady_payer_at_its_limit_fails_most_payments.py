"""N108: a payer that relies on a package's back-pressure goes on seeing most of its payments grow too old in the queue."""

import sys
import time

import packages
from customers import customers_file, token
from harness import Node, need, say, until

SOURCES = {
    "python": """
import itertools, sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(*sys.argv[1:3])], until="accepted")
for number in itertools.count():
    submitter.submit(b"wages %d" % number).add_done_callback(lambda it: print("failed" if it.exception() else "paid"))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter([new Node(process.argv[2], process.argv[3])], { until: "accepted" });
for (let number = 0; ; number++) {
  const { result } = await submitter.submit(new TextEncoder().encode(`pay ${number}`));
  result.then(() => "paid", () => "failed").then(console.log);
}
""",
}
# What a submitter takes before it can know of the limit.
FIRST_QUEUE = 20_000

languages = packages.languages()
customers = customers_file(**dict.fromkeys(languages, "transactions-per-second = 50"))
node = Node("node", "--customers-file", customers, "--max-clock-error", "10s").start()
payers = {it: packages.start(it, SOURCES, node.api, token(it))[1] for it in languages}
need(until(lambda: all(["failed"] in lines() for lines in payers.values()), 60))
time.sleep(30)
counts = {name: (lines().count(["paid"]), lines().count(["failed"])) for name, lines in payers.items()}
say("paid and failed:", counts)
sys.exit(0 if all(paid > 1000 and failed < 1.25 * FIRST_QUEUE for paid, failed in counts.values()) else 1)
