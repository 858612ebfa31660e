"""T77: five million chained payments of 400 B are imported in under a minute, and a second run sends none of them.

It needs four quiet cores, and 5 GB in `TMPDIR`.
"""

import time

from harness import Node, say
from importing import chains, run_import

COUNT, STEP = 5_000_000, 50_000

source = Node("source").start()
for _ in range(COUNT // STEP):
    source.accept(chains(STEP))
digest = source.json("/v1/digest?partial=true")
source.stop()

node, is_kept = Node("node").start(), True
for words in (f"Imported: {COUNT:,}.", f"There already: {COUNT:,}."):
    began = time.time()
    status, output = run_import(source.folder, node)
    say(f"it took {time.time() - began:.1f} s")
    is_kept &= status == 0 and words in output and time.time() - began < 60
node.kill()
raise SystemExit(0 if is_kept and node.start().json("/v1/digest?partial=true") == digest else 1)
