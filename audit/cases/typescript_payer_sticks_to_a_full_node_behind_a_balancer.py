"""N1416: Behind a TCP balancer, a TypeScript `Submitter` never leaves a node that is full, while payments keep coming.

A batch's refusals come in a 200, which leaves the connection open, and `fetch` goes on using it. After the first
connection the balancer gives all to the sound node, as after a failed check of /readyz, and leaves those that exist, as
Kubernetes and HAProxy do. There is a payment a second for 75 s. With --control the balancer closes those too.
"""

import sys
import time

import packages
from harness import CONTROL, Node, Proxy, make, need, say, until

COUNT = 75
SOURCES = {
    "python": """
import sys, time, tidewire
with tidewire.Submitter([sys.argv[1]]) as submitter:
    for number in range(int(sys.argv[2])):
        payment = submitter.submit(b"python %d" % number)
        payment.add_done_callback(lambda it: print(type(it.exception()).__name__ if it.exception() else "paid"))
        time.sleep(1)
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter([process.argv[2]]);
for (let number = 0; number < Number(process.argv[3]); number++) {
  const { result } = await submitter.submit(Buffer.from(`typescript ${number}`));
  result.then(() => console.log("paid"), (error) => console.log(error.constructor.name));
  await new Promise((resolve) => setTimeout(resolve, 1000));
}
""",
}

languages, sound = packages.languages(), Node("sound", listens=True).start()
small = Node("small", sound, "--max-pool-size", "16MiB").start()
need(until(lambda: sound.is_ready() and small.is_ready()))
chosen = [small]
balancer = Proxy(lambda: chosen[-1].api)
payers = {it: packages.start(it, SOURCES, balancer.address, COUNT) for it in languages}
need(until(lambda: all(len(lines()) >= 2 for _, lines in payers.values())))
need(until(lambda: "busy" in small.batch([make(size=60_000) for _ in range(60)])))
need(until(lambda: small.submit(make(size=20)) == "busy", 10, 0.001), "the node is not full")
chosen.append(sound)
if CONTROL:
    balancer.close()
time.sleep(COUNT - 10)
need(small.submit(make(size=20)) == "busy" and sound.submit(make()) == "accepted", "the nodes have changed")
is_kept = True
for language, (process, lines) in payers.items():
    process.wait(120)
    need(len(lines()) == COUNT, f"the {language} program has failed")
    failed = [it for [it] in lines() if it != "paid"]
    say(f"{language}: {len(failed)} of {COUNT} failed {set(failed) or ''}")
    is_kept &= not failed
sys.exit(0 if is_kept else 1)
