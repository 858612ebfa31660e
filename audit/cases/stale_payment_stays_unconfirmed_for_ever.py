"""N93: A gateway that follows the packages' READMEs never delivers a payment that was made in an outage of over `max-clock-error`.

On `Unconfirmed` it resends the transaction, as told. It pays anew on any error that says more than that: another class, or
a further member. Here the clock error is 10 s, the patience 5 s and the outage 14 s. The control's outage is 6 s.
"""

import subprocess
import sys
import time

import packages
from harness import CONTROL, Node, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter(sys.argv[1].split(","), patience=5)
for line in sys.stdin:
    payment = submitter.submit(f"python {line}".encode())
    while error := payment.exception():
        print(type(error).__name__, error)
        is_plain = type(error) is tidewire.Unconfirmed and not any(vars(error).values())
        payment = submitter.submit_transaction(payment.transaction) if is_plain else submitter.submit(payment.transaction.payload)
    print("ok")
""",
    "typescript": """
import { createInterface } from "node:readline";
import { Submitter } from "tidewire";
const submitter = new Submitter(process.argv[2].split(","), { patienceMs: 5000 });
for await (const line of createInterface({ input: process.stdin })) {
  let payment = await submitter.submit(Buffer.from(`typescript ${line}`));
  for (let error; (error = await payment.result.then(() => null, (it) => it)); ) {
    console.log(error.name, error.message);
    const isPlain = error.name === "Unconfirmed" && Object.values(error).filter(Boolean).length === 1;
    payment = await (isPlain ? submitter.submitTransaction(payment.transaction) : submitter.submit(payment.transaction.payload));
  }
  console.log("ok");
}
""",
}

languages = packages.languages()
one = Node("one", "--max-clock-error", "10s", listens=True).start()
other = Node("other", one, "--max-clock-error", "10s").start()
need(until(lambda: one.is_ready() and other.is_ready()))
gateways = {
    it: packages.start(it, SOURCES, f"{one.api},{other.api}", stdin=subprocess.PIPE, bufsize=0) for it in languages
}
unpaid = lambda count: [name for name, (_, lines) in gateways.items() if lines().count(["ok"]) < count]
[process.stdin.write(b"before\n") for process, _ in gateways.values()]
need(until(lambda: not unpaid(1)))
other.stop(), one.stop()
[process.stdin.write(b"during\n") for process, _ in gateways.values()]
time.sleep(6 if CONTROL else 14)
one.start(), other.start()
need(until(lambda: one.is_ready() and other.is_ready()))
until(lambda: not unpaid(2), 40, 0.5)
for name, (_, lines) in gateways.items():
    say(f"{name}: {len(lines()) - 1} results; the last:", *lines()[-1])
print(f"{len(unpaid(2))} of {len(gateways)} gateways had not paid 40 s after both nodes were ready")
sys.exit(1 if unpaid(2) else 0)
