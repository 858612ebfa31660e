"""T227: An intact segment with one payment is copied out of a cleanly stopped pool. Its import sends nothing, and reports damage.

In the control it has two.
"""

import shutil
import sys
from pathlib import Path

from harness import CONTROL, ROOT, Node, make
from importing import run_import

source = Node("source").start()
payments: list[bytes] = source.accept([make() for _ in range(2 if CONTROL else 1)])
source.stop()
node = Node("node").start()
status = run_import(Path(shutil.copy(source.segments()[0], ROOT)), node)[0]
sys.exit(0 if status == 0 and all(map(node.holds, payments)) else 1)
