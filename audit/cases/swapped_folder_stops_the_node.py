"""L83: a node whose folder is swapped for a copy while it runs goes on in that, though its small files there are not synced.

It must stop with an error, accept nothing more, and leave the new pool as it is. The folder that was moved away must hold all its OKs.
"""

import shutil
import sys

from harness import ROOT, Node, make, say, until
from importing import contents

node = Node("node").start()
payments = node.accept([make() for _ in range(50)])
shutil.copytree(node.folder, ROOT / "copy")
payments += node.accept([make() for _ in range(50)])
node.folder.rename(ROOT / "aside")
(ROOT / "copy").rename(node.folder)
before = contents(node.pool)
answer = node.submit(make())
until(lambda: node.process.poll() is not None, 10)
status, is_untouched = node.process.poll(), contents(node.pool) == before
node.kill()
say(f"a submission gets {answer}; exit status {status}; the new pool is untouched: {is_untouched}; {node.log.read_text().splitlines()[-1]}")
node.folder = ROOT / "aside"
sys.exit(0 if answer != "accepted" and status and is_untouched and all(map(node.start().holds, payments)) else 1)
