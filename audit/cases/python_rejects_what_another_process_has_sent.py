"""N107: Two Python wallets and `submit` share an outbox. While a refusal is on its way to one, another sends that payment as a parent.

It must not be `Rejected` then. One that nobody has sent must be, and must leave nothing that a later run sends.
"""

import pathlib
import subprocess
import sys
import threading

from harness import BINARY, ROOT, Gateway, Node, say

sys.path.insert(0, str(pathlib.Path("clients/python/src").resolve()))
import tidewire

node, may_refuse = Node("node").start(), threading.Event()
gateway = Gateway(node, lambda request: (401, b"") if "/v1/batches" in request and may_refuse.wait() else None)
refused, served = (
    tidewire.Submitter([it.api], until="accepted", patience=3, outbox=tidewire.Outbox(ROOT / "outbox"))
    for it in (gateway, node)
)
taken = refused.submit(b"taken")
served.submit(b"its child", [taken.id]).exception()
second = refused.submit(b"taken by the command")
command = [BINARY, "submit", "--api", node.api, "--outbox", str(ROOT / "outbox"), "--parent", second.id]
subprocess.run(command, input=b"its child", timeout=100, check=False)
may_refuse.set()
left = refused.submit(b"left")
errors = [type(it.exception()).__name__ for it in (taken, second, left)]
served.submit(b"its child", [left.id]).exception()
statuses = [node.get(it.id) for it in (taken, second, left)]
say("the two that were sent meanwhile, and the other:", errors, statuses)
sys.exit(0 if (errors, statuses) == (["Unconfirmed", "Unconfirmed", "Rejected"], [200, 200, 404]) else 1)
