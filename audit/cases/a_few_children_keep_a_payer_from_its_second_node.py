"""T320: A payer that two limited nodes can serve loses payments if one in a hundred has a parent. No fault is needed.

Since T307 a batch with any child and its parent keeps to one node, also with the default `until`. In the control none has a parent.
"""

import sys

import packages
from customers import customers_file, token
from harness import CONTROL, Node, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[2]) for it in sys.argv[3:]])
all = []
for number in range(4000):
    all.append(submitter.submit(b"python %d" % number, [all[-1].id] if number % 100 == int(sys.argv[1]) else []))
print(sum(it.exception() is not None for it in all))
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const [submitter, all] = [new Submitter(process.argv.slice(4).map((it) => new Node(it, process.argv[3]))), []];
for (let number = 0; number < 4000; number++) {
  all.push(await submitter.submit(Buffer.from(`${number}`), number % 100 == process.argv[2] ? [all.at(-1).id] : []));
}
console.log(`${(await Promise.allSettled(all.map((it) => it.result))).filter((it) => it.reason).length}`);
""",
}

languages = packages.languages()
customers = customers_file(**dict.fromkeys(languages, "transactions-per-second = 100"))
flags = ["--no-discovery", "--max-clock-error", "24s", "--customers-file", customers]
first = Node("first", *flags, listens=True).start()
second = Node("second", first, *flags).start()
need(until(lambda: first.is_ready() and second.is_ready()))
payers = {it: packages.start(it, SOURCES, -1 if CONTROL else 99, token(it), first.api, second.api) for it in languages}
failed = {}
for name, (process, lines) in payers.items():
    process.wait(120)
    failed[name] = int(lines()[0][0])
say("of 4,000 payments, these have failed:", failed)
sys.exit(1 if any(failed.values()) else 0)
