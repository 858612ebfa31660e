"""W1420: `watch --no-follow` exits with 0 and lists nothing if its first address is a proxy that answers an empty 200.

Caddy does that for any host or path that it has no route for, as while a node is taken out of its file. A sound node is
named second. A node's listing always has a heartbeat, which nobody looks for. With --control the proxy answers 502.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Gateway, Node, make, say

node = Node("node").start()
node.accept([make() for _ in range(100)])
proxy = Gateway(node, lambda _: (502 if CONTROL else 200, b""))
words = [BINARY, "watch", "--no-follow", "--api", f"{proxy.api},{node.api}"]
watch = subprocess.run(words, capture_output=True, text=True, timeout=60, check=False)
count = len(watch.stdout.split())
say(f"watch gave {count} of 100, exited with {watch.returncode}, and said {watch.stderr!r}")
sys.exit(0 if count == 100 or watch.returncode else 1)
