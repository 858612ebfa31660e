"""N91: A follower with `start="now"` never gives a payment that was made just after the follower was.

A shop makes a follower, then has the payment made, and then reads. The shop is 40 ms from its node, and the payer beside it.
The control waits a second before it has the payment made.
"""

import contextlib
import socket
import sys
import time

import packages
from harness import CONTROL, Node, Proxy, need, say

ROUNDS = 10
SOURCES = {
    "python": """
import sys, time, tidewire
payer = tidewire.Submitter([sys.argv[1]], until="accepted")
for number in range(int(sys.argv[3])):
    follower = tidewire.Follower([sys.argv[2]], start="now", follow=False)
    time.sleep(float(sys.argv[4]))
    id = payer.submit(f"python {number}".encode()).result()
    print("given" if id in [it.id for page in follower for it in page.transactions] else "skipped")
""",
    "typescript": """
import { Follower, Submitter } from "tidewire";
const payer = new Submitter([process.argv[2]], { until: "accepted" });
for (let number = 0; number < process.argv[4]; number++) {
  const follower = new Follower([process.argv[3]], { start: "now", follow: false }), ids = [];
  await new Promise((resolve) => setTimeout(resolve, 1000 * process.argv[5]));
  const id = await (await payer.submit(Buffer.from(`typescript ${number}`))).result;
  for await (const page of follower) ids.push(...page.transactions.map((it) => it.id));
  console.log(ids.includes(id) ? "given" : "skipped");
}
""",
}


class Distant(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.04)
                sink.sendall(data)
        self.close([source, sink])


languages = packages.languages()
node = Node("node").start()
address = node.api if "--near" in sys.argv else Distant(lambda: node.api).address
skipped = 0
for language in languages:
    process, lines = packages.start(language, SOURCES, node.api, address, ROUNDS, 1 if CONTROL else 0)
    need(process.wait(80) == 0, "a shop has failed")
    say(f"{language}: {lines().count(['skipped'])} of {ROUNDS} skipped")
    skipped += lines().count(["skipped"])
print(f"{skipped} of {ROUNDS * len(languages)} payments that were made after their follower were skipped")
sys.exit(1 if skipped else 0)
