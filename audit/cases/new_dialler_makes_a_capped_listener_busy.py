"""T272: A listener has `--max-upload 230kB` and a sound outbound peer, and takes a steady 100 kB/s. After 70 s a new, empty node dials it.
Both copies of the load fit the cap, and history should get the rest. But clients are refused until the stranger has all the history.

With --control the stranger is there from the start.
"""

import collections
import sys
import time

from crossing import PLAIN
from harness import CONTROL, Node, make, need, say, until

near = Node("near", *PLAIN, listens=True).start()
origin = Node("origin", *PLAIN, "--max-upload", "230kB", near, listens=True).start()
need(until(origin.is_ready))
codes: collections.Counter[str] = collections.Counter()
began = time.time()
for step in range(1400):
    time.sleep(max(0, began + step / 10 - time.time()))
    if step == (0 if CONTROL else 700):
        Node("dialler", *PLAIN, origin).start()
    if payments := [make(size=1000) for _ in range(10)]:
        codes.update(origin.batch(payments))
    if step % 200 == 199:
        say(dict(codes), "the sound peer lacks", origin.status()["transactions"] - near.status()["transactions"])
sys.exit(int(codes["busy"] > 0.02 * codes.total()))
