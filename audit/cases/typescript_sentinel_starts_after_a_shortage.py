"""T2084: A Node.js program whose sentinel cannot start tries a few times in a burst, and again once the shortage is over.

It has one file to spare, which is enough for the IDs and not for a pipe. It pays no more after the shortage, and is then killed.
"""

import signal
import subprocess
import sys

import packages
from harness import Node, say

node = Node("node").start()
node.process.send_signal(signal.SIGSTOP)
PROGRAM = f"""
import children from "node:child_process";
import fs from "node:fs";
const {{ Submitter, Transaction }} = await import("tidewire");
const [submitter, files, payments, {{ spawn }}] = [new Submitter(["{node.api}"]), [], [], children];
for (let it = 0; it < 600; it++) payments.push(await Transaction.wrap(Buffer.from(`${{it}}`), [], Date.now()));
let starts = 0;
children.spawn = (...words) => (starts++, spawn(...words));
try {{ for (;;) files.push(fs.openSync("/dev/null")); }} catch {{}}
fs.closeSync(files.pop());
await Promise.all(payments.map((it) => submitter.submitTransaction(it)));
for (const file of files) fs.closeSync(file);
fs.writeSync(1, `${{starts}}`);
setTimeout(() => process.kill(process.pid, 9), 2500);
"""
command = ["sh", "-c", 'ulimit -n 128; exec node --input-type=module -e "$0"', PROGRAM]
done = subprocess.run(command, cwd=packages.typescript(), capture_output=True, text=True, check=False)
named = done.stderr.count("Unconfirmed")
say(f"{done.stdout} starts in the burst, and {named} named")
sys.exit(not 1 < int(done.stdout) < 30 or named < 600)
