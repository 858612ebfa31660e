"""W2025. A node of 0.2.1 is restarted, admits nothing more, and is stopped cleanly. It is then verified and retired with the new commands.
Both must call its folder sound. That release's program is in $TIDEWIRE_0_2_1.

With --control its last run accepts one payment.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, need, say, until
from importing import run_import

successor = Node("successor", "--no-discovery", listens=True).start()
old = Node("old", "--no-discovery", program=os.environ["TIDEWIRE_0_2_1"]).start(successor)
need(until(old.is_ready))
old.accept([make() for _ in range(100)])
need(old.stop() == 0)
old.start(successor)
need(until(old.is_ready))
old.accept([make() for _ in range(CONTROL)])
need(old.stop() == 0)

own, verified = (subprocess.run([it, "verify", "--data-dir", old.folder], check=False).returncode for it in (old.program, BINARY))
imported = run_import(old.folder, successor)[0]
say(f"its own verify exits with {own}, the new one with {verified}, and the import with {imported}")
sys.exit(int(verified != 0 or imported != 0))
