"""N107: A Python wallet with an `Outbox` is stopped while its cut-off node has accepted a payment and waits for a peer's receipt.

That node dies. The next run spends the payment at another node. In the control the wallet is stopped only after its result.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import CONTROL, ROOT, Node, need, say, spawn, until

WALLET: str = """
import sys, time, tidewire
api, folder, until, *parents = sys.argv[1:]
with tidewire.Submitter([api], until=until, patience=9, outbox=tidewire.Outbox(folder)) as submitter:
    payment = submitter.submit(b"Ada pays Ben", parents)
    print(payment.id, flush=True)
    print(repr(payment.exception()), flush=True)
"""
first, second = Node("first").start(), Node("second").start()


def wallet(node: Node, *words: str) -> subprocess.Popen[str]:
    environment = {**os.environ, "PYTHONPATH": str(Path("clients/python/src").resolve())}
    return spawn(
        sys.executable,
        "-c",
        WALLET,
        node.api,
        ROOT / "outbox",
        *words,
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
    )


run = wallet(first, "relayed")
assert run.stdout
parent: str = run.stdout.readline().strip()
need(until(lambda: first.get(parent) == 200), "the node did not admit it")
if CONTROL:
    run.stdout.readline()
run.terminate()
run.wait()
first.kill()
say("the node had stored it; in the outbox:", (ROOT / "outbox" / parent).exists())
child, error = wallet(second, "accepted", parent).communicate()[0].splitlines()
say("the next run's error:", error)
say("parent and child at the second node:", second.get(parent), second.get(child))
sys.exit(0 if second.get(parent) == 200 else 1)
