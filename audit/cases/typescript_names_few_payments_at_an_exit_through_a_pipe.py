"""N129: A TypeScript payer exits with 5,000 payments under way. Its standard error is a pipe whose reader is 1 s late, so few are named.

In the control standard error is a file.
"""

import signal
import subprocess
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, need, say, until

SOURCE = """
import { Submitter } from "tidewire";
const submitter = new Submitter([process.argv[2]]);
process.on("SIGTERM", () => process.exit(0));
for (let number = 0; number < 5000; number++) await submitter.submit(new TextEncoder().encode(`pay ${number}`));
console.log("submitted");
"""

# It has no peer, so all stay under way.
node, file = Node("node").start(), ROOT / "errors"
errors = file.open("w") if CONTROL else subprocess.PIPE
process, lines = packages.start("typescript", {"typescript": SOURCE}, node.api, stderr=errors)
need(until(lines))
process.send_signal(signal.SIGTERM)
time.sleep(0 if "--prompt" in sys.argv else 1)
piped = process.communicate()[1]
named = (file.read_bytes() if CONTROL else piped).count(b"the program ends")
say(named, "of 5000 are named")
sys.exit(0 if named == 5000 else 1)
