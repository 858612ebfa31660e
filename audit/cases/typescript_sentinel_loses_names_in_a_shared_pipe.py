"""W2077: `node program 2>&1 | logger` is killed, and its sentinel names only the first few hundred of 10,000 payments.

Standard output and error are one pipe, as they are one socket under systemd. The program's first `console.log` comes after its
first payment, and makes that non-blocking. So `awk` gets EAGAIN as soon as the reader is 64 kB behind, and ends.
The control prints its line before the first payment, since starting the sentinel makes the pipe blocking again.
"""

import signal
import subprocess
import sys

import packages
from harness import CONTROL, Node, say

COUNT = 10_000
node = Node("node").start()
node.process.send_signal(signal.SIGSTOP)
PROGRAM = f"""
const {{ Submitter, Transaction }} = await import("tidewire");
const submitter = new Submitter(["{node.api}"]);
{"console.log('starting');" if CONTROL else ""}
for (let it = 0; it < {COUNT}; it++) await submitter.submitTransaction(await Transaction.wrap(Buffer.from(`${{it}}`), [], Date.now()));
console.log("all are on their way");
process.kill(process.pid, 9);
"""
SHELL = 'node --input-type=module -e "$0" 2>&1 | while read -r line; do echo "$line"; done'
log = subprocess.run(["sh", "-c", SHELL, PROGRAM], cwd=packages.typescript(), capture_output=True, check=False).stdout
say(f"{log.count(b'Unconfirmed')} of {COUNT} are named")
sys.exit(log.count(b"Unconfirmed") < COUNT)
