"""T2084: Where there is no `/bin/sh`, as in a distroless image, a Node.js program forks once for each payment of its first burst.

Node.js says only in a later tick why a spawn has failed, so `isHopeless` stays false during the burst. Each `enter` then has `renew`
write all IDs to a new file, and spawn again. Each failed spawn keeps a socket until that tick. The control has a shell.
"""

import json
import subprocess
import sys

import packages
from harness import CONTROL, Node, need, say

COUNT = 5000
node = Node("node").start()
PROGRAM = f"""
import fs from "node:fs";
const {{ Submitter, Transaction }} = await import("tidewire");
const submitter = new Submitter(["{node.api}"], {{ until: "accepted" }});
await submitter.wrap(Buffer.from("learns the time"));
const began = Date.now();
const payments = Array.from({{ length: {COUNT} }}, (_, it) => submitter.submit(Buffer.from(`payment ${{it}}`)));
const submissions = await Promise.all(payments);
const took = Date.now() - began;
let files = "none left";
try {{ files = fs.readdirSync("/proc/self/fd").length; }} catch {{}}
const endings = {{}};
for (const it of await Promise.allSettled(submissions.map((it) => it.result))) {{
  const name = it.reason?.constructor.name ?? "accepted";
  endings[name] = (endings[name] ?? 0) + 1;
}}
console.log(JSON.stringify({{ took, files, endings }}));
"""
project = packages.typescript()
HIDE = "" if CONTROL else "mount --bind /dev/null /bin/sh && "
command = ["unshare", "-Urm", "sh", "-c", HIDE + 'exec node --input-type=module -e "$0"', PROGRAM]
done = subprocess.run(command, cwd=project, capture_output=True, text=True, timeout=200, check=False)
need(done.stdout, done.stderr[-1000:])
say(outcome := json.loads(done.stdout))
sys.exit(outcome["took"] > 3000 or outcome["endings"] != {"accepted": COUNT})
