"""T233: A worker thread, and an `atexit` handler, each pay after the main thread's last line.

Python 3.12.1 starts no thread then. Other versions are made to refuse likewise.
In the control the main thread joins the worker, and calls the handler itself.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import CONTROL, Node, say

GATEWAY: str = """
import atexit, sys, threading, time, tidewire
def start(thread, really=threading.Thread.start):
    if not threading.main_thread().is_alive():
        raise RuntimeError("can't create new thread at interpreter shutdown")
    really(thread)
if sys.version_info[:3] != (3, 12, 1):
    threading.Thread.start = start
submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
def work():
    for number in range(5):
        time.sleep(0.1)
        print("worker", submitter.submit(b"payment %d" % number).result())
def flush():
    print("atexit", submitter.submit(b"last").result())
worker = threading.Thread(target=work)
worker.start()
if sys.argv[2] == "True":
    worker.join()
    flush()
else:
    atexit.register(flush)
"""
node = Node("node").start()
environment: dict[str, str] = {**os.environ, "PYTHONPATH": str(Path("clients/python/src").resolve())}
run = subprocess.run(
    [sys.executable, "-c", GATEWAY, node.api, str(CONTROL)],
    env=environment,
    capture_output=True,
    text=True,
    timeout=30,
    check=False,
)
say(sys.version.split()[0], "status", run.returncode, "paid:", run.stdout.split()[::2], run.stderr.splitlines()[-1:])
sys.exit(0 if node.status()["transactions"] == 6 else 1)
