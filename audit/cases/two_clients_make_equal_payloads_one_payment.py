"""W530: Clients that wrap equal payloads with one stamp are all given one ID, so their payments become one.

A parent that is stamped ahead gives all the same stamp. Four runs of `submit` and four programs of each package pay at once.
"""

import subprocess
import sys

import packages
from harness import BINARY, Node, make, now, say, spawn

SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    for submission in [submitter.submit(b"equal", [sys.argv[2]]) for _ in range(5)]:
        assert submission.result() == submission.id == submission.transaction.id
        print(submission.id)
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, all] = [new Submitter([process.argv[2]], { until: "accepted" }), []];
for (let count = 0; count < 5; count++) all.push(await submitter.submit(new TextEncoder().encode("equal"), [process.argv[3]]));
for (const submission of all) console.log((await submission.result) === submission.id ? submission.id : "");
""",
}

languages, node = packages.languages(), Node("node").start()
parent = node.pay(make(created=now() + 60_000))
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
runs = [spawn(BINARY, "submit", "--api", node.api, "--format", "lines", "--parent", parent, **pipes) for _ in range(4)]
programs = [packages.start(language, SOURCES, node.api, parent) for language in 4 * languages]
ids = [id for run in runs for id in run.communicate(5 * "equal\n", 60)[0].split()]
for process, lines in programs:
    process.wait(60)
    ids += [id for line in lines() for id in line]
held = node.status()["transactions"] - 1
say(f"60 payments were given {len(set(ids))} IDs, and the node holds {held}")
are_whole = all(node.ask(f"/v1/transactions/{id}")[1][50:] == b"equal" for id in ids)
sys.exit(0 if len(ids) == len(set(ids)) == held == 60 and are_whole else 1)
