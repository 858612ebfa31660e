"""N113: A wallet spends a payment that it has received. Its first node is cut off, and lacks that. The packages never try the second.

They send it again after `Unconfirmed`, as that says. `tidewire submit` gets through. The control names the sound node first.
"""

import subprocess
import sys

import packages
from harness import BINARY, CONTROL, Node, Proxy, make, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter(sys.argv[2:])
submission = submitter.submit(b"python spends it", [sys.argv[1]])
while error := submission.exception():
    print(type(error).__name__)
    if type(error) is not tidewire.Unconfirmed:
        sys.exit()
    submission = submitter.submit_transaction(submission.transaction)
print("paid")
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(3));
let submission = await submitter.submit(new TextEncoder().encode("typescript spends it"), [process.argv[2]]);
while (true) {
  const outcome = await submission.result.then(() => "paid", (error) => error.constructor.name);
  console.log(outcome);
  if (outcome !== "Unconfirmed") break;
  submission = await submitter.submitTransaction(submission.transaction);
}
""",
}

languages, is_cut = packages.languages(), False
hub = Node("hub", "--no-discovery", listens=True).start()
line = Proxy(lambda: None if is_cut else hub.address)
cut_off, sound = Node("cut-off", line, "--no-discovery").start(), Node("sound", hub, "--no-discovery").start()
need(until(lambda: cut_off.is_ready() and sound.is_ready()))
is_cut = True
line.close()
parent = hub.pay(make())
need(
    until(lambda: sound.holds(parent) and sound.is_ready() and not cut_off.is_ready() and not cut_off.status()["busy"])
)
apis = [sound.api, cut_off.api] if CONTROL else [cut_off.api, sound.api]
wallets = {it: packages.start(it, SOURCES, parent, *apis) for it in languages}
command = subprocess.run(
    [BINARY, "submit", "--api", ",".join(apis), "--parent", parent], input=b"it", capture_output=True, check=False
)
say("`tidewire submit` exits with", command.returncode)
until(lambda: all(process.poll() is not None for process, _ in wallets.values()), 200)
outcomes = {name: [it[0] for it in lines()] for name, (_, lines) in wallets.items()}
say(outcomes)
sys.exit(0 if all(it == ["paid"] for it in outcomes.values()) else 1)
