"""W2085: `watch` skips expired payments without a word, and exits 0, if its standard error is non-blocking and full.

"May have expired unread" and "these payments are void" are log lines, which do not go through the wrapper that waits, and each is
said once. Here another program has filled the shared pipe, whose reader is 2 s late. In the control the pipe is blocking.
"""

import contextlib
import json
import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, id_of, make, need, say, spawn, until

FLAGS = ["--ttl", "30s", "--max-clock-error", "2s"]
node = Node("node", *FLAGS, listens=True).start()
Node("peer", *FLAGS, "--no-discovery", node).start()
need(until(lambda: node.ask("/v1/digest")[0] == 200))
WATCH = [BINARY, "watch", "--api", node.api, "--json", "--no-follow"]
node.accept([make() for _ in range(100)])
position = json.loads(subprocess.check_output(WATCH).splitlines()[-1])["position"]
missed = node.accept([make() for _ in range(200)])
need(until(lambda: not any(map(node.holds, missed[::199])), 45, 0.5), "they did not expire")
time.sleep(2)

log, errors = os.pipe()
os.set_blocking(errors, False)
with contextlib.suppress(BlockingIOError):
    while True:
        os.write(errors, b"another program's line".ljust(127) + b"\n")
os.set_blocking(errors, CONTROL)
watch = spawn(*WATCH, "--after", position, stdout=subprocess.PIPE, stderr=errors, text=True)
os.close(errors)
time.sleep(2)
with open(log) as file:
    said = [line for line in file if not line.startswith("another")]
printed = watch.stdout.read()
count = sum(id_of(it) in printed for it in missed)
say(f"status {watch.wait()}, {count} of the 200, and on standard error: {said}")
sys.exit(count < 200 and "expired" not in "".join(said))
