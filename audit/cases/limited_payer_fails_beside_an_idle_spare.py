"""T289: Since T276's fix, payments that name a parent stay at a node that limits them until they are too old, while a spare that
holds that parent is idle. 600 children of one old payment; the first node allows 20 a second, and the spare has no limit.

In the control they name no parent. With --defaults, `max-clock-error` is the default, and there are 3,000.
"""

import subprocess
import sys

import packages
from customers import call, customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[3]) for it in sys.argv[1:3]], until="accepted")
for it in [submitter.submit(b"python %d" % n, sys.argv[5:]) for n in range(int(sys.argv[4]))]:
    print(type(it.exception()).__name__ if it.exception() else "paid")
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const [, , first, spare, token, count, ...parents] = process.argv;
const submitter = new Submitter([new Node(first, token), new Node(spare, token)], { until: "accepted" });
for (let n = 0; n < +count; n++) {
  const { result } = await submitter.submit(Buffer.from(`typescript ${n}`), parents);
  result.then(() => "paid", (it) => it.constructor.name).then(console.log);
}
""",
}
COUNT, FLAGS = (3000, []) if "--defaults" in sys.argv else (600, ["--max-clock-error", "15s"])

names = [*packages.languages(), "submit"]
limits = customers_file(**dict.fromkeys(names, "transactions-per-second = 20")).rename(ROOT / "limits")
first = Node("first", "--customers-file", limits, *FLAGS, listens=True).start()
spare = Node("spare", first, "--customers-file", customers_file(**dict.fromkeys(names, "")), *FLAGS).start()
need(until(lambda: first.is_ready() and spare.is_ready()))
root = make()
need(all(call(it, "submit", "/v1/transactions", root)[0] == 200 for it in (first, spare)))
parents = [] if CONTROL else [id_of(root)]
payers = {it: packages.start(it, SOURCES, first.api, spare.api, token(it), COUNT, *parents) for it in names[:2]}
(ROOT / "token").write_text(token("submit"))
flags = ["--whole", "-f", "hex", "--api", f"{first.api},{spare.api}", "--api-token-file", ROOT / "token"]
pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
lines = "".join(make(parents).hex() + "\n" for _ in range(COUNT))
answers = spawn(BINARY, "submit", *flags, **pipes, text=True).communicate(lines)[0].split()
paid = {"submit": len(answers) - answers.count("-")}
for name, (process, words) in payers.items():
    process.wait()
    paid[name] = words().count(["paid"])
say(f"paid of {COUNT}:", paid)
sys.exit(0 if set(paid.values()) == {COUNT} else 1)
