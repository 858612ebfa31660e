"""L15: an import that exits with 0 has left no pool in its path unread, since the path may then be removed.

A second `cp --archive` to one place puts a pool within the first, and starting afresh leaves one beside the new.
"""

import shutil

from harness import ROOT, Node, make, say
from importing import holds_just, run_import, stopped_node_with

earlier, later = [make() for _ in range(10)], [make() for _ in range(10)]
first, second = stopped_node_with(earlier), stopped_node_with(later)


def is_noticed(name: str, one: str, other: str) -> bool:
    """It must name the other pool, and once that is moved out, both must import."""
    folder, node = ROOT / name, Node(name).start()
    shutil.copytree(first.pool, folder / one)
    shutil.copytree(second.pool, folder / other)
    status, output = run_import(folder, node)
    say(f"{name}: exits with {status}")
    if status != 1 or str(folder / other) not in output:
        return False
    moved = (folder / other).rename(ROOT / f"{name}-moved")
    return [run_import(it, node)[0] for it in (folder, moved)] == [0, 0] and holds_just(node, earlier + later)


verdicts = [
    is_noticed("copied-twice", ".", "pool"),
    is_noticed("set-aside", "pool", "pool.1700000000"),
    is_noticed("moved-in", "pool", "pool/pool"),
]
raise SystemExit(0 if all(verdicts) else 1)
