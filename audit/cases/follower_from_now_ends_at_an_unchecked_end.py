"""W1412: A package's follower from "now" that is to end does so without a payment that a linked node has accepted.

Its first page has one payment from just before its start, so the node does not check that page with its peers if another
reader's was checked in the last 2 s. The follower drops the payment, and takes the page for an empty one, which is always
checked. The nodes are 100 ms apart. With --control there is no earlier payment.
"""

import sys

import packages
from delay import Line
from harness import CONTROL, Node, need, say, until

SOURCES = {
    "python": """
import sys, time, tidewire
near, far = map(tidewire.Node, sys.argv[1:3])
wrap = lambda text: tidewire.Transaction.wrap(text, [], int(1000 * time.time()))
for _ in range(10):
    near.request("/v1/admissions/page", "next", {"from": "now"})
    if sys.argv[3] == "False":
        near.submit([wrap(b"earlier")])
    time.sleep(0.008)
    follower = tidewire.Follower([near], start="now", follow=False)
    [answer] = far.submit([payment := wrap(b"later")])
    print(answer["code"], any(payment in page.transactions for page in follower))
    time.sleep(1)
""",
    "typescript": """
import { Follower, Node, Transaction } from "tidewire";
const [near, far] = process.argv.slice(2, 4).map((it) => new Node(it));
const wrap = (text) => Transaction.wrap(Buffer.from(text), [], Date.now());
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
for (let round = 0; round < 10; round++) {
  await near.request("/v1/admissions/page", "next", { query: { from: "now" } });
  if (process.argv[4] === "False") await near.submit([await wrap("earlier")]);
  await sleep(8);
  const [follower, payment] = [new Follower([near], { start: "now", follow: false }), await wrap("later")];
  const [answer] = await far.submit([payment]);
  let isGiven = false;
  for await (const page of follower) isGiven ||= page.transactions.some((it) => it.id === payment.id);
  console.log(answer.code, isGiven ? "True" : "False");
  await sleep(1000);
}
""",
}

languages, far = packages.languages(), Node("far", "--no-discovery", listens=True).start()
Line.delay_s = 0.05
near = Node("near", "--no-discovery", Line(lambda: far.address)).start()
need(until(near.is_ready))
is_kept = True
for language in languages:
    process, lines = packages.start(language, SOURCES, near.api, far.api, CONTROL)
    process.wait(60)
    need([it[0] for it in lines()] == ["accepted"] * 10, f"the {language} program has failed")
    missed = sum(it[1] == "False" for it in lines())
    say(f"{language}: {missed} of 10 followers ended without the payment that was accepted before they read")
    is_kept &= not missed
sys.exit(0 if is_kept else 1)
