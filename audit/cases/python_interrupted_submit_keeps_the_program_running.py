"""H2081: After a `KeyboardInterrupt` in `submit`, a Python program can hang for good at its end, with nothing left to send.

After each idle spell `submit` starts the keeper anew, on the caller's thread. An exception within `Thread.start` can leave the lock of
its `_started` held, so the new thread, which is no daemon, never runs or ends. It takes a window of microseconds, hence the many
signals. In the control they come while the program sleeps.
"""

import os
import subprocess
import sys

import packages
from harness import CONTROL, ROOT, Node, say, spawn, until

node = Node("node").start()
PROGRAM = f"""
import faulthandler, os, random, signal, time, tidewire
submitters = [tidewire.Submitter(["{node.api}"], until="accepted") for _ in range(40)]
[it.submit(os.urandom(9)).result() for it in submitters]
signal.signal(signal.SIGALRM, signal.default_int_handler)
for submitter in submitters * 250:
    try:
        if {CONTROL}:
            submitter.submit(os.urandom(9))
        signal.setitimer(signal.ITIMER_REAL, random.uniform(2e-5, 4e-4))
        if not {CONTROL}:
            submitter.submit(os.urandom(9))
        time.sleep(0.01)
    except (KeyboardInterrupt, RuntimeError):
        time.sleep(0.002)
faulthandler.dump_traceback_later(10, exit=True)
"""
environment = {**os.environ, "PYTHONPATH": f"{packages.CLIENTS}/python/src"}
payer = spawn(sys.executable, "-c", PROGRAM, env=environment, stderr=(errors := ROOT / "errors").open("w"), stdout=subprocess.DEVNULL)
until(lambda: payer.poll() is not None, 90)
has_hung = payer.poll() is None or "Timeout" in errors.read_text()
say(f"status {payer.poll()}; threads stuck at their start:", errors.read_text().count(" in set\n"), "hung:", has_hung)
sys.exit(has_hung)
