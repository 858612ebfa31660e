"""H1786: Python threads whose first payments come together each start a sentinel, and each keeps a shell and three files for good.

`Sentinel._enter` appends a `Roll` only once its shell has been started, which takes milliseconds without the interpreter's lock. A
pool of 128 workers that begins to pay at the same moment leaves dozens of shells, and a
program that may open 256 files, as on macOS, can run out: its payments then reach no node. The control makes one payment first.
"""

import os
import subprocess
import sys

from harness import CONTROL, Node, need, say
from packages import CLIENTS

PROGRAM = """
import collections, os, resource, sys, threading
from concurrent.futures import ThreadPoolExecutor
from tidewire import Submitter
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
submitter = Submitter([sys.argv[1]], until="accepted", patience=3)
if sys.argv[2] == "True":
    submitter.submit(b"first").result()
submitter.wrap(b'learn the time')
together = threading.Barrier(128)
def pay(number):
    together.wait()
    try:
        return submitter.submit(b"payment %d" % number).result() and "accepted"
    except Exception as error:
        return type(error).__name__ + ": " + str(error)[-40:]
with ThreadPoolExecutor(128) as pool:
    outcomes = collections.Counter(pool.map(pay, range(128)))
files = sum(os.path.lexists(f"/proc/self/fd/{it}") for it in range(256))
print(files, "files open;", dict(outcomes))
sys.exit(files > 30 or set(outcomes) != {"accepted"})
"""
node, is_broken = Node("node").start(), False
for _ in range(8):
    command, environment = [sys.executable, "-c", PROGRAM, node.api, str(CONTROL)], {**os.environ, "PYTHONPATH": f"{CLIENTS}/python/src"}
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=False)
    need(done.stdout, done.stderr)
    say(done.stdout.strip())
    is_broken |= done.returncode != 0
sys.exit(is_broken)
