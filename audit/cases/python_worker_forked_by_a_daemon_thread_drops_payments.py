"""N115: A `multiprocessing` worker that was forked by a daemon thread ends with 0 and no word, and its last payments are never sent.

`Pool(maxtasksperchild=1)` forks all workers but the first on such a thread. In the control the main thread forks each.
"""

import subprocess
import sys

import packages
from delay import Line
from harness import CONTROL, Node, until

SOURCE = """
import multiprocessing, sys, time, tidewire

def job(name):
    submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
    for number in range(5000):
        submitter.submit(b"payment %d of job %d" % (number, name))
        if number % 500 == 0:
            time.sleep(0.05)  # reads the next rows

context = multiprocessing.get_context("fork")
if sys.argv[2] == "True":
    for name in range(6):
        worker = context.Process(target=job, args=[name])
        worker.start()
        worker.join()
else:
    pool = context.Pool(1, maxtasksperchild=1)
    pool.map(job, range(6), 1)
    pool.close()
    pool.join()
"""

node = Node("node").start()
line = Line(lambda: node.api)
line.delay_s = 0.03
process, lines = packages.start("python", {"python": SOURCE}, line.address, CONTROL, stderr=subprocess.STDOUT)
status = process.wait(100)
is_sent = until(lambda: node.status()["transactions"] == 30_000, 3)
words = [it for it in lines() if "fork()" not in " ".join(it)]
print(f"status {status} and {len(words)} lines of output; the node holds {node.status()['transactions']} of 30000")
sys.exit(0 if is_sent or status or words else 1)
