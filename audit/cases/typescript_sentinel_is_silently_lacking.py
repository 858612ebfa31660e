"""W2078: A Node.js program that is killed names none of its 600 payments under way.

- `/dev/shm` is full, as a container's 64 MB easily is. The empty file can be made there, so neither `/tmp` nor the pipe is
  tried, and each write's ENOSPC is swallowed.
- It was out of files at its very first payment. `roll` then stays null for good, where Python now tries again.

Nothing is logged. The control has neither fault.
"""

import signal
import subprocess
import sys

import packages
from harness import CONTROL, Node, say

node = Node("node").start()
node.process.send_signal(signal.SIGSTOP)
PROGRAM = f"""
import fs from "node:fs";
const {{ Submitter, Transaction }} = await import("tidewire");
const [submitter, files] = [new Submitter(["{node.api}"]), []];
const pay = async (it) => submitter.submitTransaction(await Transaction.wrap(Buffer.from(`${{it}}`), [], Date.now()));
try {{ while (process.env.SHORT) files.push(fs.openSync("/dev/null")); }} catch {{}}
await pay(-1);
for (const file of files) fs.closeSync(file);
for (let it = 0; it < 600; it++) await pay(it);
process.kill(process.pid, 9);
"""
NODE = 'exec node --input-type=module -e "$0"'
FILL = "" if CONTROL else "head -c 1M /dev/zero > /dev/shm/other;"
commands = {
    "full": ["unshare", "-Urm", "sh", "-c", f"cp -r . /mnt/; cd /mnt; mount -t tmpfs -o size=1M none /dev/shm; {FILL} {NODE}"],
    "files": ["sh", "-c", f"ulimit -n 128; SHORT={'' if CONTROL else 1} {NODE}"],
}
commands["full"][-1] = "mount -t tmpfs none /mnt; " + commands["full"][-1]
runs = {name: subprocess.run([*it, PROGRAM], cwd=packages.typescript(), capture_output=True, check=False) for name, it in commands.items()}
named = {name: it.stderr.count(b"Unconfirmed") for name, it in runs.items()}
say("named:", named, "statuses:", [it.returncode for it in runs.values()])
sys.exit(min(named.values()) < 600)
