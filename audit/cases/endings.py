"""Programs that end with payments under way. In the control each returns."""

import re
import subprocess
import time

import packages
from delay import Line
from harness import CONTROL, Node

SOURCES = {
    "python": """
import os, signal, sys, tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
[submitter.submit(b"payment %d" % number) for number in range(5000)][0].result()
if sys.argv[2] != "return":
    os.kill(os.getpid(), getattr(signal, sys.argv[2]))
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, all, how] = [new Submitter([process.argv[2]], { until: "accepted" }), [], process.argv[3]];
for (let number = 0; number < 5000; number++) all.push(await submitter.submit(new TextEncoder().encode(`pay ${number}`)));
await all[0].result;
if (how === "exit") process.exit(0);
if (how === "throw") throw new Error("elsewhere");
if (how.startsWith("SIG")) process.kill(process.pid, how);
""",
}


def are_all_stored_or_named(ends: dict[str, list[str]]) -> bool:
    languages, node, is_kept = packages.languages(), Node("node").start(), True
    line = Line(lambda: node.api)
    line.delay_s = 0.15
    for language in languages:
        for how in ["return"] if CONTROL else ends[language]:
            before = node.status()["transactions"]
            process, lines = packages.start(language, SOURCES, line.address, how, stderr=subprocess.STDOUT)
            status = process.wait(100)
            time.sleep(1)
            held, named = node.status()["transactions"] - before, len(re.findall("[0-9a-f]{80}", str(lines())))
            print(f"{language}, {how}: status {status}; the node holds {held} of 5000, and {named} are named")
            is_kept &= held + named >= 5000
    return is_kept
