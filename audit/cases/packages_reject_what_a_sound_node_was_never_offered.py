"""W336: A package says `Rejected` for payments that it has never offered to the node that takes its token.

One of two nodes has yet to be given the customer's new token. The other serves, at the customer's limit. The control has no limit.
"""

import sys

import packages
from customers import customers_file, token
from harness import CONTROL, ROOT, Node, need, say, until

COUNT = 3000
SOURCES = {
    "python": """
import sys, time, tidewire
submitter, submissions = tidewire.Submitter([tidewire.Node(it, sys.argv[2]) for it in sys.argv[3:]]), []
for number in range(int(sys.argv[1])):
    submissions.append(submitter.submit(b"wages %d" % number))
    if number % 100 == 0:
        time.sleep(0.2)
for submission in submissions:
    print(type(submission.exception()).__name__ if submission.exception() else "paid")
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(4).map((it) => new Node(it, process.argv[3])));
for (let number = 0; number < +process.argv[2]; number++) {
  const { result } = await submitter.submit(new TextEncoder().encode(`pay ${number}`));
  result.then(() => "paid", (error) => error.constructor.name).then(console.log);
  if (number % 100 === 0) await new Promise((resolve) => setTimeout(resolve, 200));
}
""",
}

languages, limit = packages.languages(), "" if CONTROL else "transactions-per-second = 100"
(ROOT / "token").write_text(token("another"))
sound = Node("sound", "--customers-file", customers_file(**dict.fromkeys(languages, limit)), listens=True).start()
other = Node("other", sound, "--api-token-file", ROOT / "token").start()
need(until(lambda: sound.is_ready() and other.is_ready()))
payers = {it: packages.start(it, SOURCES, COUNT, token(it), sound.api, other.api) for it in languages}
until(lambda: all(process.poll() is not None for process, _ in payers.values()), 200)
for name, (_, lines) in payers.items():
    say(name, {word: lines().count([word]) for word in ("paid", "Rejected", "Unconfirmed", "Outdated")})
sys.exit(0 if all(lines().count(["paid"]) == COUNT for _, lines in payers.values()) else 1)
