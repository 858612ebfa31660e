"""H128: Two nodes fail, since their pools are moved, while their logs take no writes. One log returns after 4 s, and must get
the last words. The other never does, and its node must end all the same, or nothing would restart it.
"""

import fcntl
import os
import sys
import time

from harness import Node, make, say, spawn, until

slow, hung = Node("slow"), Node("hung")
readers: list[int] = []
for node in (slow, hung):
    reader, log = os.pipe()
    node.start(stderr=log).pay(make())
    time.sleep(1.5)
    os.read(reader, 1 << 16)
    spawn("head", "-c", fcntl.fcntl(log, fcntl.F_GETPIPE_SZ), "/dev/zero", stdout=log)
    os.close(log)
    readers.append(reader)
time.sleep(0.5)
for node in (slow, hung):
    node.pool.rename(node.folder / "moved")
time.sleep(4)
with open(readers[0]) as file:
    lines: list[str] = file.read().replace("\0", "").splitlines()
until(lambda: hung.process.poll() is not None, 25)
say(f"the slow log ends with {lines[-2:]}; the statuses are {slow.process.wait()} and {hung.process.poll()}")
has_last_words: bool = any(" ERROR " in it for it in lines) and lines[-1].startswith("error: ")
sys.exit(int(not has_last_words or (slow.process.poll(), hung.process.poll()) != (1, 1)))
