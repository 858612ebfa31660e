"""H100: A Python `Submitter` that was made before a fork takes payments, sends none, and never gives a result.

The gateway makes its submitter at import, and pays from a pool of processes, as under gunicorn --preload or Celery.
An error would do. In the control it pays from a pool of threads.
"""

import sys

import packages
from harness import CONTROL, Node, need

SOURCE = """
import multiprocessing, multiprocessing.pool, sys, tidewire
from concurrent.futures import wait
submitter = tidewire.Submitter([sys.argv[1]], until="accepted", patience=3)
def pay(number):
    try:
        payment = submitter.submit(f"payment {number}".encode())
    except Exception:
        return "raised"
    return "ended" if wait([payment], timeout=20).done else "hangs"
with (multiprocessing.pool.ThreadPool if sys.argv[2] == "True" else multiprocessing.get_context("fork").Pool)(4) as pool:
    print(*pool.map(pay, range(4)))
"""

node = Node("node").start()
process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL)
need(process.wait(100) == 0, "the gateway has failed")
hanging = lines()[0].count("hangs")
print(
    f"{hanging} of 4 payments had no result after 20 s, with a patience of 3; the node holds {node.status()['transactions']}"
)
sys.exit(1 if hanging else 0)
