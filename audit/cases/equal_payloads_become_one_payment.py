"""W272: Equal payloads that a client wraps in one millisecond become one transaction, and each is confirmed.

A millisecond apart they become several, as the documents say of a new `submit`. In the control the payloads differ.
"""

import subprocess
import sys

import packages
from harness import BINARY, CONTROL, Node, need

SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    payments = [submitter.submit(it.encode()) for it in sys.argv[2:]]
print(*(it.result() for it in payments))
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, payments] = [new Submitter([process.argv[2]], { until: "accepted" }), []];
for (const it of process.argv.slice(3)) payments.push(await submitter.submit(Buffer.from(it)));
console.log(...await Promise.all(payments.map((it) => it.result)));
""",
}

node, counts = Node("node").start(), {}
payloads = [f"Ada pays Ben {10 + number * CONTROL}" for number in range(20)]
command = subprocess.run(
    [BINARY, "submit", "--format", "lines", "--api", node.api],
    input="\n".join(payloads),
    capture_output=True,
    text=True,
    check=True,
)
counts["submit"] = len(set(command.stdout.split()))
for language in packages.languages():
    process, lines = packages.start(language, SOURCES, node.api, *payloads)
    need(process.wait(60) == 0, "the gateway has failed")
    counts[language] = len(set(lines()[0]))
print(f"20 confirmed payments became so many transactions: {counts}")
sys.exit(0 if set(counts.values()) == {20} else 1)
