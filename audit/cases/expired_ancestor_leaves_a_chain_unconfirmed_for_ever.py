"""W328: Once a link that ended `Unconfirmed` has expired, every later payment of its chain ends so too, though all nodes hold it.

A wallet goes on paying while its node is cut off for a lifetime. In the control the cut ends before the first link expires.
"""

import sys
import time

import packages
from harness import CONTROL, Node, Proxy, need, say, until

SOURCES = {
    "python": """
import sys, time, tidewire
submitter, parents = tidewire.Submitter(sys.argv[1:], patience=3), []
while True:
    submission = submitter.submit(b"python", parents)
    print(type(submission.exception()).__name__ if submission.exception() else "paid", submission.id)
    parents = [submission.id]
    time.sleep(1)
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(2), { patienceMs: 3000 });
for (let parents = []; ; await new Promise((resolve) => setTimeout(resolve, 1000))) {
  const { id, result } = await submitter.submit(new TextEncoder().encode("typescript"), parents);
  console.log(await result.then(() => "paid", (error) => error.constructor.name), id);
  parents = [id];
}
""",
}

languages, is_cut = packages.languages(), False
flags = ["--no-discovery", "--ttl", "40s", "--max-clock-error", "10s"]
hub = Node("hub", *flags, listens=True).start()
line = Proxy(lambda: None if is_cut else hub.address)
node = Node("node", line, *flags).start()
need(until(node.is_ready))
wallets = {it: packages.start(it, SOURCES, node.api)[1] for it in languages}
need(until(lambda: all(lines() for lines in wallets.values())))
is_cut = True
line.close()
time.sleep(30 if CONTROL else 60)
is_cut = False
need(until(node.is_ready, 60))
time.sleep(15)
earlier = {name: len(lines()) for name, lines in wallets.items()}
time.sleep(60)
for name, lines in wallets.items():
    say(name, "since the heal:", [it[0] for it in lines()[earlier[name] :]][-12:])
    need(hub.holds(lines()[-1][1]), "the last payment has not reached the peer")
sys.exit(0 if all(lines()[-1][0] == "paid" for lines in wallets.values()) else 1)
