"""W325: 0.2 s from its node, a follower whose start the node has fixed gives what comes after that call, and nothing before."""

import subprocess
import sys

import packages
from delay import Line
from harness import BINARY, ROOT, Node, make, need, say, until

SOURCES = {
    "python": """
import os, sys, time, tidewire
follower = tidewire.Follower([sys.argv[1]], follow=False)
print("ready")
while not os.path.exists(sys.argv[2] + "-paid"):
    time.sleep(0.001)
follower.begin_now()
print("begun")
while not os.path.exists(sys.argv[2] + "-paid-again"):
    time.sleep(0.01)
print(*(it.id for page in follower for it in page.transactions))
""",
    "typescript": """
import { existsSync } from "node:fs";
import { Follower } from "tidewire";
const [follower, ids] = [new Follower([process.argv[2]], { follow: false }), []];
const waitFor = async (end) => { while (!existsSync(process.argv[3] + end)) await new Promise((it) => setTimeout(it, 1)); };
console.log("ready");
await waitFor("-paid");
await follower.beginNow();
console.log("begun");
await waitFor("-paid-again");
for await (const page of follower) ids.push(...page.transactions.map((it) => it.id));
console.log(...ids);
""",
}

languages, node = packages.languages(), Node("node").start()
line = Line(lambda: node.api)
line.delay_s = 0.2
watch = [BINARY, "watch", "--api", line.address]
node.pay(make())
position = subprocess.check_output([*watch, "--position"], text=True).strip()
later = node.pay(make())
verdicts = {"watch": subprocess.check_output([*watch, "--after", position, "--no-follow"], text=True).split() == [later]}
for language in languages:
    process, lines = packages.start(language, SOURCES, line.address, ROOT / language)
    for count, sign in (1, "paid"), (2, "paid-again"):
        need(until(lambda lines=lines, count=count: len(lines()) == count, step=0.001))
        later = node.pay(make())
        (ROOT / f"{language}-{sign}").touch()
    process.wait(60)
    verdicts[language] = lines()[2:] == [[later]]
say(verdicts)
sys.exit(0 if all(verdicts.values()) else 1)
