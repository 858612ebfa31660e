"""W1400: A payer asks for two copies, and is given two addresses, as of two balancers. One node is down, so both lead to the other.
`submit --copies 2` and the Python package report success, though one node has accepted. The two nodes are not linked, so only that one has the payment.

In the control both nodes are up, and each address leads to its own.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, Node, Proxy, is_listening, need, say

nodes = [Node(name).start() for name in ("one", "two")]
balancers = [Proxy(lambda order=order: next(it.api for it in order if is_listening(it.api))) for order in (nodes, nodes[::-1])]
addresses = [it.address for it in balancers]
if not CONTROL:
    nodes[1].stop()

script = "import sys, tidewire\nwith tidewire.Submitter(sys.argv[1:], copies=2, patience=8) as it: print(it.submit(b'pay').result())"
commands = {
    "submit": [BINARY, "submit", "--api", ",".join(addresses), "--copies", "2", "--patience", "8s"],
    "Python": [sys.executable, "-c", script, *(f"http://{it}" for it in addresses)],
}
environment = {**os.environ, "PYTHONPATH": "clients/python/src"}
ended = {name: subprocess.run(it, input="pay\n", capture_output=True, text=True, env=environment, check=False) for name, it in commands.items()}
if not CONTROL:
    nodes[1].start()
is_broken = False
for name, it in ended.items():
    holders = it.returncode == 0 and sum(node.get(it.stdout.strip()) == 200 for node in nodes)
    say(f"{name} has ended with {it.returncode};", f"{holders} of 2 nodes hold the payment" if it.returncode == 0 else it.stderr[-300:])
    need(it.returncode == 0 or not CONTROL)
    is_broken |= it.returncode == 0 and holders < 2
sys.exit(int(is_broken))
