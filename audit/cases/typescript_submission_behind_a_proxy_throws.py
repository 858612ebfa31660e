"""W1787: A TypeScript `Submission` that is kept in reactive state (Vue, MobX or Valtio wrap it in a `Proxy`) throws a `TypeError` for `result`.

The getter now calls the private `this.#heed()`, and `this` is the proxy. The payment is accepted, and its program is told of a
failure. The control has no proxy.
"""

import subprocess
import sys

import packages
from harness import CONTROL, Node, need, say

PROGRAM = """
const [dist, api, isControl] = process.argv.slice(1);
const { Submitter } = await import(`${dist}/index.js`);
const submission = await new Submitter([api], { until: "accepted" }).submit(new Uint8Array([1]));
const kept = isControl === "True" ? submission : new Proxy(submission, {});
try { console.log(await kept.result); } catch (error) { console.log(String(error)); process.exitCode = 1; }
"""
node, dist = Node("node").start(), str(packages.typescript() / "node_modules/tidewire/dist")
done = subprocess.run(["node", "--input-type=module", "-e", PROGRAM, dist, node.api, str(CONTROL)], capture_output=True, text=True, check=False)
need(done.stdout, done.stderr)
say(done.stdout.strip(), "and the node holds", node.status()["transactions"])
sys.exit(done.returncode)
