"""T470: The pool of a network of one has a volume of its own, on which no file can be made for a while. The node is started and stopped
cleanly in that time, and the volume gets room. Its next start logged that its pool had gone, though nothing was missing. It refused
404s and digests for a lifetime, and an import of its folder exited with 3.

In the control the volume never fills.
"""

import atexit
import shutil
import subprocess
import sys

from harness import BINARY, CONTROL, Node, isolate, make, need, run, say, until

isolate()
node = Node("node")
node.pool.mkdir(parents=True)
run(f"mount -t tmpfs -o size=64m,nr_inodes=64 none {node.pool}")
atexit.register(run, f"umount --lazy {node.pool}")
node.start().pay(payment := make())
node.stop()
(others := node.pool / "lost+found").mkdir()
try:
    for number in range(0 if CONTROL else 64):
        (others / str(number)).touch()
except OSError as error:
    say(error.strerror)
say("a submission meanwhile:", node.start().submit(make()))
need(node.stop() == 0, "the stop was not clean")
shutil.rmtree(others)

need(node.start().get(payment) == 200, "the payment has gone")
is_over = until(lambda: node.get(make()) == 404 and node.ask("/v1/digest")[0] == 200, 30, 0.5)
node.stop()
words = [BINARY, "import", node.folder, "--api", Node("successor").start().api]
status = subprocess.run(words, capture_output=True, check=False).returncode
say(f"gives 404s and digests: {is_over}; the import of its folder exits with {status}")
sys.exit(int(not is_over or status != 0))
