"""T2084: At its limit of processes (a pod's PIDs, TasksMax=, `ulimit -u`), a Node.js program pays in quadratic time.

Since W2078 each payment tries to start the sentinel again: it writes ALL IDs to a new file, and its failed spawn keeps a socket until
a later tick. The control has no such limit.
"""

import json
import os
import subprocess
import sys

import packages
from harness import CONTROL, ROOT, Node, need, say

COUNT, USER = 10_000, 100_000 + os.getpid() % 50_000
# The limit does not bind root. It counts all processes of a user, so this takes one that has none.
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"] if os.geteuid() == 0 else []
node = Node("node").start()
PROGRAM = f"""
import {{ once }} from "node:events";
const {{ Submitter }} = await import("tidewire");
const submitter = new Submitter(["{node.api}"], {{ until: "accepted" }});
await submitter.wrap(Buffer.from("learns the time"));
console.log("ready");
await once(process.stdin.resume(), "end");
const [began, submissions, endings] = [Date.now(), [], {{}}];
for (let it = 0; it < {COUNT}; it++) submissions.push(await submitter.submit(Buffer.from(`payment ${{it}}`)));
for (const it of await Promise.allSettled(submissions.map((it) => it.result))) {{
  const name = it.reason?.constructor.name ?? "accepted";
  endings[name] = (endings[name] ?? 0) + 1;
}}
console.log(JSON.stringify({{ took: Date.now() - began, endings }}));
"""
project = packages.typescript()
ROOT.chmod(0o777)
command = [*AS_USER, "node", "--input-type=module", "-e", PROGRAM]
with subprocess.Popen(command, cwd=project, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as payer:
    assert payer.stdout
    need(payer.stdout.readline(), "the program did not start")
    if not CONTROL:
        subprocess.run([*AS_USER, "prlimit", f"--pid={payer.pid}", "--nproc=1"], check=True)
    say(outcome := json.loads(payer.communicate("", timeout=200)[0]))
sys.exit(outcome["took"] > 5000 or outcome["endings"] != {"accepted": COUNT})
