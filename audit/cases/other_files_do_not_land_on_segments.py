"""W193: a file from a backup, from another history or from another pool has the name of a segment, and takes its place.

A backup is taken while a segment grows. The node and a restored copy of it go on by themselves. Then all the segments of the backup, of that copy
and of another node are copied into the node's pool, by `cp`, while it is stopped. It must hold just what it did, and an import must bring the rest.
"""

import shutil
import sys
import time
from pathlib import Path

from harness import ROOT, Node, make, say
from importing import holds_just, run_import


def run_with(node: Node, count: int) -> list[bytes]:
    """That also gives it the time to seal the last run's segment."""
    payments = node.start().accept([make() for _ in range(count)])
    time.sleep(1.5)
    node.stop()
    return payments


node, copy, stranger = Node("node").start(), Node("copy"), Node("stranger")
common = node.accept([make() for _ in range(20)])
shutil.copytree(node.folder, ROOT / "backup")
shutil.copytree(node.folder, copy.folder)
own = common + node.accept([make() for _ in range(20)])
node.stop()
own += run_with(node, 20) + run_with(node, 20)
others = [it for other in (copy, copy, stranger) for it in run_with(other, 30)]
sources = [*(ROOT / "backup/pool").glob("*.segment"), *copy.segments(), *stranger.segments()]
files = {Path(shutil.copy(it, node.pool)): it.read_bytes() for it in sources}

is_unmoved = holds_just(node.start(), own) and node.status()["damage_found"] == 0
statuses = [run_import(it, node)[0] for it in files]
is_whole = holds_just(node, own + others)
are_unchanged = all(path.exists() and path.read_bytes() == content for path, content in files.items())
say(f"it holds just its own: {is_unmoved}; imports: {statuses}; then it holds all: {is_whole}; files unchanged: {are_unchanged}")
sys.exit(0 if is_unmoved and not any(statuses) and is_whole and are_unchanged else 1)
