"""H103: A command ends, with an error if need be. `tidewire adopt` waits for ever if its disk stops reading while it runs.

Every read fails once the command has read 8 MB. With --control none does.
"""

import os
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, make, say, spawn, until

library = compile_library("reads_fail_later")
node = Node("node", "--max-pool-size", "128MiB").start()
node.accept([make(size=4000) for _ in range(6000)])
time.sleep(1)
node.stop()

environment = {**os.environ, "LD_PRELOAD": library, "GOOD_BYTES": str(1 << 40 if CONTROL else 8_000_000)}
words = [BINARY, "adopt", "--data-dir", node.folder, "--max-pool-size", "128MiB", "--network", "other"]
with open(ROOT / "output", "w") as output:
    node.process = spawn(*words, env=environment, stdout=output, stderr=output)
has_ended = until(lambda: node.process.poll() is not None, 45)
printed = (ROOT / "output").read_text()
say(f"it has printed {len(printed)} bytes: {printed[:300]}")
print(f"it exits with {node.process.returncode}" if has_ended else f"it still runs after 45 s; seconds of CPU: {node.cpu_seconds():.0f}")
sys.exit(0 if has_ended else 1)
