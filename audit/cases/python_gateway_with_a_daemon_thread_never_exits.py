"""H114: A gateway's daemon thread submits 500 payments a second to a node 30 ms away, and its main thread exits. In the control the thread stops first."""

import os
import subprocess
import sys
import time
from pathlib import Path

from harness import CONTROL, Gateway, Node, need, say, spawn, until

GATEWAY: str = """
import itertools, sys, threading, time, tidewire
submitter, stop = tidewire.Submitter([sys.argv[1]], patience=2), threading.Event()
def consume():
    for number in itertools.count():
        submitter.submit(b"payment %d" % number)
        if stop.wait(0.002):
            return
threading.Thread(target=consume, daemon=True).start()
time.sleep(1)
if sys.argv[2] == "True":
    stop.set()
print("exiting", flush=True)
sys.exit(0)
"""
node = Node("node", listens=True).start()
peer = Node("peer", node).start()
need(until(lambda: node.is_ready() and peer.is_ready()))
environment: dict[str, str] = {**os.environ, "PYTHONPATH": str(Path("clients/python/src").resolve())}
gateway = spawn(
    sys.executable,
    "-c",
    GATEWAY,
    Gateway(node, lambda _: time.sleep(0.03)).api,
    CONTROL,
    env=environment,
    stdout=subprocess.PIPE,
)
need(gateway.stdout.readline(), "the gateway has failed")
before: int = node.status()["transactions"]
has_ended: bool = until(lambda: gateway.poll() is not None, 20)
say(f"ended within 20 s: {has_ended}; payments made after sys.exit: {node.status()['transactions'] - before}")
sys.exit(0 if has_ended else 1)
