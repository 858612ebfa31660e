"""H99: After one outage that outlasts a submitter's patience, no later payment of a chain is ever confirmed.

A gateway makes ten payments a second, each the child of the one before, and resends what is `Unconfirmed`, as the READMEs say.
Its nodes are down for a little longer than its patience. Then they are well for good. The control has no outage.
With --defaults the patience is the packages' own minute.
"""

import sys
import time

import packages
from harness import CONTROL, Node, need, say, until

PATIENCE = 60 if "--defaults" in sys.argv else 5
SOURCES = {
    "python": """
import os, sys, time, tidewire
submitter = tidewire.Submitter(sys.argv[1].split(","), patience=float(sys.argv[2]))
def watch(submission, made_at, is_first):
    def done(it):
        if is_first:
            os.write(1, f"ended {it.id} {type(it.exception()).__name__ if it.exception() else 'ok'} {time.time() - made_at}\\n".encode())
        if isinstance(it.exception(), tidewire.Unconfirmed):
            watch(submitter.submit_transaction(it.transaction), made_at, False)
    submission.add_done_callback(done)
parents = []
for number in range(10_000):
    payment = submitter.submit(f"python {number}".encode(), parents)
    os.write(1, f"made {payment.id} {time.time()}\\n".encode())
    watch(payment, time.time(), True)
    parents = [payment.id]
    time.sleep(0.1)
""",
    "typescript": """
import { Submitter, Unconfirmed } from "tidewire";
const submitter = new Submitter(process.argv[2].split(","), { patienceMs: 1000 * process.argv[3] });
async function watch(submission, madeAt, isFirst) {
  const error = await submission.result.then(() => null, (error) => error);
  if (isFirst) console.log("ended", submission.id, error?.name ?? "ok", (Date.now() - madeAt) / 1000);
  if (error instanceof Unconfirmed) watch(await submitter.submitTransaction(submission.transaction), madeAt, false);
}
for (let number = 0, parents = []; number < 10_000; number++) {
  const payment = await submitter.submit(Buffer.from(`typescript ${number}`), parents);
  console.log("made", payment.id, Date.now() / 1000);
  watch(payment, Date.now(), true);
  parents = [payment.id];
  await new Promise((resolve) => setTimeout(resolve, 100));
}
""",
}

languages = packages.languages()
one = Node("one", listens=True).start()
other = Node("other", one).start()
need(until(lambda: one.is_ready() and other.is_ready()))
gateways = {it: packages.start(it, SOURCES, f"{one.api},{other.api}", PATIENCE) for it in languages}
need(until(lambda: all(sum("ok" in it for it in lines()) > 10 for _, lines in gateways.values())))
if not CONTROL:
    other.stop(), one.stop()
    time.sleep(PATIENCE + 3)
    one.start(), other.start()
    need(until(lambda: one.is_ready() and other.is_ready()))
# Only payments that are made well after the outage count.
since = time.time() + 15
time.sleep(15 + 15 + PATIENCE + 3)

failed = total = 0
for language, (process, lines) in gateways.items():
    need(process.poll() is None, "a gateway has ended")
    made = [it[1] for it in lines() if it[0] == "made" and since <= float(it[2]) < since + 15]
    ended = {it[1]: it[2:] for it in lines() if it[0] == "ended"}
    need(len(made) > 50, "too few payments were made")
    bad = [id for id in made if ended.get(id, [""])[0] != "ok"]
    held = sum(one.holds(id) and other.holds(id) for id in made)
    slowest = max((float(ended[id][1]) for id in made if id in ended), default=0)
    say(
        f"{language}: {len(made)} made, {held} held by both nodes, {len(bad)} not confirmed; the slowest result took {slowest:.1f} s"
    )
    failed, total = failed + len(bad), total + len(made)
print(f"{failed} of {total} payments that were made 15 to 30 s after both nodes were ready were not confirmed")
sys.exit(1 if failed else 0)
