"""H2075: A thread's first `submit` hangs for as long as a `multiprocessing.Pool` lives that was made at the same moment.

A worker that is forked while the sentinel starts inherits the pipe by which `subprocess.run` learns of the `exec`, which then
waits for that worker's end. In the control the pool is made before the thread starts.
"""

import os
import subprocess
import sys

import packages
from harness import CONTROL, Node, say

node = Node("node").start()
PROGRAM = f"""
import multiprocessing, os, threading, tidewire
submitter = tidewire.Submitter(["{node.api}"], until="accepted", patience=1)
payer = threading.Thread(target=lambda: submitter.submit(os.urandom(9)).result())
if not {CONTROL}:
    payer.start()
with multiprocessing.get_context("fork").Pool(8):
    if {CONTROL}:
        payer.start()
    payer.join(5)
    print(int(payer.is_alive()))
"""
environment = {**os.environ, "PYTHONPATH": os.environ.get("TIDEWIRE_PYTHON", f"{packages.CLIENTS}/python/src")}
runs = [subprocess.run([sys.executable, "-c", PROGRAM], env=environment, capture_output=True, check=True) for _ in range(30)]
hung = sum(int(it.stdout) for it in runs)
say(f"in {hung} of {len(runs)} runs the payment had no result while the pool lived")
sys.exit(hung > 0)
