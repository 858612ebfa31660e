"""N109: At a customer's limit, a spare node that is cut off leaves a package a tenth of its allowance, so its payments grow too old.

1,500 payments at 50 a second need 30 s. In the control the spare is down instead.
"""

import subprocess
import sys

import packages
from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, Proxy, need, say, spawn, until

COUNT = 1500
SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[2]) for it in sys.argv[3:]])
for submission in [submitter.submit(b"wages %d" % number) for number in range(int(sys.argv[1]))]:
    print(type(submission.exception()).__name__ if submission.exception() else "paid")
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(4).map((it) => new Node(it, process.argv[3])));
for (let number = 0; number < +process.argv[2]; number++) {
  const { result } = await submitter.submit(new TextEncoder().encode(`pay ${number}`));
  result.then(() => "paid", (error) => error.constructor.name).then(console.log);
}
""",
}

languages, is_cut = packages.languages(), False
flags = [
    "--no-discovery",
    "--customers-file",
    customers_file(**{it: "transactions-per-second = 50" for it in [*languages, "command"]}),
]
hub = Node("hub", "--no-discovery", listens=True).start()
line = Proxy(lambda: None if is_cut else hub.address)
sound, spare = Node("sound", hub, *flags).start(), Node("spare", line, *flags).start()
need(until(lambda: sound.is_ready() and spare.is_ready()))
is_cut = True
line.close()
need(until(lambda: not spare.is_ready()))
if CONTROL:
    spare.kill()
payers = {it: packages.start(it, SOURCES, COUNT, token(it), sound.api, spare.api) for it in languages}
(ROOT / "payroll").write_text("".join(f"salary {number}\n" for number in range(COUNT)))
(ROOT / "token").write_text(token("command"))
words = ["--api", f"{sound.api},{spare.api}", "--api-token-file", ROOT / "token", "--until-relayed", "-f", "lines"]
command = spawn(BINARY, "submit", *words, ROOT / "payroll", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
until(lambda: all(process.poll() is not None for process, _ in payers.values()), 300)
for name, (_, lines) in payers.items():
    say(name, {word: lines().count([word]) for word in ("paid", "Unconfirmed", "Outdated")})
until(lambda: command.poll() is not None, 60)
say("the command's status:", command.poll())
sys.exit(0 if command.poll() == 0 and all(lines().count(["paid"]) == COUNT for _, lines in payers.values()) else 1)
