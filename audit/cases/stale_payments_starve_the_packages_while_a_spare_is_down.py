"""T308: While a spare is down, saved transactions that have grown too old take all of a customer's allowance, and sound payments behind them fail.

A stale one ends only once every node has said so, or with its patience. Until then it keeps its place, and at a limit none overtakes another.
The limit would let all be judged in 21 s. In the control the spare is up. With --defaults the patience is the usual minute.
"""

import subprocess
import sys

import packages
from customers import customers_file, token
from harness import CONTROL, Node, need, say, until

SOURCES = {
    "python": """
import sys, time, tidewire
nodes = [tidewire.Node(it, sys.argv[2]) for it in sys.argv[3:]]
submitter = tidewire.Submitter(nodes, until="accepted", patience=int(sys.argv[1]))
for number in range(1000):
    submitter.submit_transaction(tidewire.Transaction.wrap(b"saved %d" % number, [], int(1000 * time.time()) - 180_000))
began, sound = time.monotonic(), [submitter.submit(b"python %d" % number) for number in range(50)]
print(sum(it.exception() is None for it in sound), round(time.monotonic() - began))
""",
    "typescript": """
import { Node, Submitter, Transaction } from "tidewire";
const nodes = process.argv.slice(4).map((it) => new Node(it, process.argv[3]));
const [submitter, sound] = [new Submitter(nodes, { until: "accepted", patienceMs: 1000 * process.argv[2] }), []];
for (let number = 0; number < 1000; number++) {
  const raw = Buffer.from(`\\x01stamped!\\x00kept ${number}`);
  raw.writeBigUInt64BE(BigInt(Date.now() - 180_000), 1);
  await submitter.submitTransaction(await Transaction.parse(new Uint8Array(raw)));
}
const began = performance.now();
for (let number = 0; number < 50; number++) sound.push((await submitter.submit(Buffer.from(`typescript ${number}`))).result);
const paid = (await Promise.allSettled(sound)).filter((it) => it.value).length;
console.log(`${paid} ${Math.round((performance.now() - began) / 1000)}`);
""",
}

languages, patience = packages.languages(), 60 if "--defaults" in sys.argv else 30
flags = ["--customers-file", customers_file(**dict.fromkeys(languages, "transactions-per-second = 50"))]
first = Node("first", *flags, listens=True).start()
other, spare = (Node(name, first, *flags).start() for name in ("other", "spare"))
need(until(lambda: first.is_ready() and other.is_ready() and spare.is_ready()))
if not CONTROL:
    spare.stop()
payers = {
    it: packages.start(it, SOURCES, patience, token(it), first.api, spare.api, stderr=subprocess.DEVNULL)
    for it in languages
}
is_kept = True
for name, (process, lines) in payers.items():
    need(process.wait(200) == 0, "a payer has failed")
    paid, seconds = map(int, lines()[0])
    say(f"{name}: {paid} of 50 sound payments were paid, and the last ended after {seconds} s")
    is_kept &= paid == 50 and seconds < patience
sys.exit(0 if is_kept else 1)
