"""W1788: A program that is killed names none of its 600 payments under way.

- Python under `ulimit -f` (or `LimitFSIZE=`) of less than 43 MB: `Roll` first makes its file that long.
- Python that was out of files at its very first payment: `None` then stays in `_rolls` for good. It used to try again.
- Node.js under its permission model, with leave to start programs but not to write files.

Nothing is logged. The control has none of these limits.
"""

import os
import signal
import subprocess
import sys

import packages
from harness import CONTROL, Node, now, say

node = Node("node").start()
node.process.send_signal(signal.SIGSTOP)
PYTHON = f"""
import contextlib, os, resource, sys
from tidewire import Submitter, Transaction
submitter = Submitter(["{node.api}"])
pay = lambda number: submitter.submit_transaction(Transaction.wrap(b"%d" % number, [], {now()}))
if sys.argv[1] == "size":
    resource.setrlimit(resource.RLIMIT_FSIZE, (10 << 20, 10 << 20))
files = []
if sys.argv[1] == "files":
    resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    with contextlib.suppress(OSError):
        while True:
            files.append(open(os.devnull))
pay(-1)
files.clear()
for number in range(600):
    pay(number)
os.kill(os.getpid(), 9)
"""
TYPESCRIPT = f"""
const {{ Submitter, Transaction }} = await import(process.argv[1] + "/index.js");
const submitter = new Submitter(["{node.api}"]);
for (let it = 0; it < 600; it++) await submitter.submitTransaction(await Transaction.wrap(Buffer.from(`${{it}}`), [], Date.now()));
process.kill(process.pid, 9);
"""
commands = {it: [sys.executable, "-c", PYTHON, "" if CONTROL else it] for it in ("size", "files")}
permission = "--permission" if "--permission " in subprocess.getoutput("node --help") else "--experimental-permission"
limits = [] if CONTROL else [permission, "--allow-fs-read=*", "--allow-child-process"]
commands["node"] = ["node", *limits, "--input-type=module", "-e", TYPESCRIPT, f"{packages.typescript()}/node_modules/tidewire/dist"]
environment = {**os.environ, "PYTHONPATH": f"{packages.CLIENTS}/python/src"}
errors = {name: subprocess.run(it, env=environment, capture_output=True, check=False).stderr for name, it in commands.items()}
named = {name: it.count(b"Unconfirmed") for name, it in errors.items()}
say("named:", named)
sys.exit(min(named.values()) < 600)
