"""H127: A stolen key is replaced, by a file that begins with a byte order mark, as Windows saves it. That passes for damage,
so the node logs an error and runs with the old key. The runbook's cure writes the old key over the new.

In the control the file has no mark.
"""

import os
import sys

from harness import CONTROL, ROOT, Node, say, until

node = Node("node", "--key-file", ROOT / "key").start()
old: str = node.status()["key"]
node.stop()
(ROOT / "key").write_bytes(f"{os.urandom(32).hex()}\r\n".encode("utf-8" if CONTROL else "utf-8-sig"))
node.launch()
until(lambda: node.process.poll() is not None or node.ask("/healthz")[0] == 200)
say("it runs with the old key:", is_old := node.status().get("key") == old)
sys.exit(int(is_old))
