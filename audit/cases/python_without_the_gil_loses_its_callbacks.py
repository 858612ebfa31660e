"""H2076: On free-threaded Python, the thread for callbacks dies. No callback runs again, and the program never ends.

Since `a9828360` the sender appends to `_callbacks` without the lock, while `_run_callbacks` makes a list of it: "deque mutated
during iteration". `asyncio.wrap_future` rests on callbacks. `_pending_bytes += ...` has lost its lock too.
It needs `python3.14t` on the PATH (conda-forge: `python-freethreading`). The control runs the same one with PYTHON_GIL=1.
"""

import os
import shutil
import subprocess
import sys

import packages
from harness import CONTROL, ROOT, Node, need, say, spawn, until

need(shutil.which("python3.14t"), "there is no free-threaded Python")
node = Node("node").start()
PROGRAM = f"""
import asyncio, tidewire
async def main():
    with tidewire.Submitter(["{node.api}"], until="accepted") as submitter:
        for round in range(100):
            await asyncio.gather(*(asyncio.wrap_future(submitter.submit(b"%d %d" % (round, it))) for it in range(1000)))
asyncio.run(main())
"""
source = os.environ.get("TIDEWIRE_PYTHON", f"{packages.CLIENTS}/python/src")
environment = {**os.environ, "PYTHONPATH": source, "PYTHON_GIL": str(int(CONTROL))}
errors = ROOT / "errors"
payer = spawn("python3.14t", "-c", PROGRAM, env=environment, stdout=subprocess.DEVNULL, stderr=errors.open("w"))
until(lambda: payer.poll() is not None or "Traceback" in errors.read_text(), 120)
has_ended = until(lambda: payer.poll() is not None, 20)
say(f"status {payer.poll()}, {node.status()['transactions']} of 100,000 paid:", errors.read_text().splitlines()[-1:])
sys.exit(not has_ended or payer.poll() != 0)
