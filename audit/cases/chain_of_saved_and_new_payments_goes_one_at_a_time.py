"""T1600: A chain whose links are by turns `submit`ted, and wrapped and saved first, goes one link to a round trip.

So at sound nodes most of it grows too old in the queue. The node is 50 ms away, and allows a clock error of 20 s only
to keep the case short. With --control every link is `submit`ted.
"""

import sys
import time
from collections import Counter

import packages
from delay import Line
from harness import CONTROL, Node, need, say, until

COUNT = 1000
SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]]) as submitter:
    links = []
    for number in range(int(sys.argv[2])):
        payload, parents = b"payment %d" % number, [it.id for it in links[-1:]]
        if number % 2 and sys.argv[3] == "False":
            links.append(submitter.submit_transaction(submitter.wrap(payload, parents)))
        else:
            links.append(submitter.submit(payload, parents))
    for link in links:
        print(type(link.exception()).__name__ if link.exception() else "paid")
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, links] = [new Submitter([process.argv[2]]), []];
for (let number = 0; number < Number(process.argv[3]); number++) {
  const [payload, parents] = [Buffer.from(`payment no. ${number}`), links.slice(-1).map((it) => it.id)];
  if (number % 2 && process.argv[4] === "False")
    links.push(await submitter.submitTransaction(await submitter.wrap(payload, parents)));
  else links.push(await submitter.submit(payload, parents));
}
for (const it of await Promise.all(links.map((it) => it.result.then(() => "paid", (error) => error.name))))
  console.log(it);
""",
}

FLAGS = ["--max-clock-error", "20s"]
languages, peer = packages.languages(), Node("peer", *FLAGS, listens=True).start()
node = Node("node", peer, *FLAGS).start()
need(until(node.is_ready))
Line.delay_s = 0.025
way, began, is_kept = Line(lambda: node.api), time.time(), True
payers = {it: packages.start(it, SOURCES, way.address, COUNT, CONTROL) for it in languages}
for language, (process, lines) in payers.items():
    process.wait(150)
    outcomes = Counter(it[0] for it in lines())
    need(outcomes.total() == COUNT, f"the {language} program has failed")
    say(f"{language}: {dict(outcomes)} after {time.time() - began:.0f} s")
    is_kept &= outcomes["paid"] == COUNT
sys.exit(0 if is_kept else 1)
