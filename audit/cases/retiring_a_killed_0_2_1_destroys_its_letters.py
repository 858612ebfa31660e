"""L2024. A node of 0.2.1 that is cut off accepts 100 payments, and is killed. After a `ttl` it is retired with the new `import --dead-letters`.
That may exit with 0 only once it has saved what the next start would file. That release's program is in $TIDEWIRE_0_2_1.

With --imported it has been given them by an import, and is stopped cleanly.
With --control the node is upgraded and started instead, and files them.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, framed, make, need, say, until
from importing import run_import

FLAGS = ("--ttl", "10s", "--max-clock-error", "2s", "--no-discovery")
successor = Node("successor", *FLAGS, listens=True).start()
old = Node("old", *FLAGS, program=os.environ["TIDEWIRE_0_2_1"]).start(successor)
need(until(old.is_ready))
successor.kill()
time.sleep(5)
payments = [make() for _ in range(100)]
if "--imported" in sys.argv:
    need(old.ask("/v1/imports", framed(payments))[1].count(b"accepted") == 100, "the import failed")
    need(old.stop() == 0)
else:
    old.accept(payments)
    old.kill()
time.sleep(15)

successor.start()
need(until(Node("other", *FLAGS).start(successor).is_ready))
if CONTROL:
    old.program = BINARY
    old.start(successor)
    time.sleep(6)
    letters = len(subprocess.check_output([BINARY, "dead-letters", "--data-dir", old.folder]).split())
else:
    saved = ROOT / "letters"
    need(run_import(old.folder, successor, "--dead-letters", saved)[0] == 0, "the import objects")
    letters = len(saved.read_text().splitlines()) if saved.exists() else 0
say(f"{letters} dead letters, of 100 payments that no peer ever had")
sys.exit(int(letters < 100))
