"""L15: an import of a damaged folder brings all intact records, says what it could not read, and does not exit with 0.

So it is with a flipped bit, a file that is gone or cut short, and a folder without `format`. One segment needs no folder.
A child whose parent lies further on in the files still arrives, and one whose parent is lost is reported.
"""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

from harness import ROOT, Node, make, need, say, until
from importing import chains, holds_just, run_import, stopped_node_with

parent = make()
child = make([parent])
payments = [parent, *(make(size=4000) for _ in range(3000)), child]
source = stopped_node_with(payments)


def has_each_segment_once() -> bool:
    """A kill while one is sealed leaves it under two names, and then removing one loses nothing. The next run tidies that."""
    numbers = [it.stem.partition("-")[0] for it in source.segments()]
    if len(set(numbers)) < len(numbers):
        source.start().stop()
    return len(set(numbers)) == len(numbers)


need(until(has_each_segment_once), "a segment stays under two names")
need(len(source.segments()) >= 3, "too few segments")


def intact_in(files: list[Path]) -> list[bytes]:
    """A record is a header of 18 bytes, with the body's size in the third four, and the body."""
    found = set()
    for data in map(Path.read_bytes, files):
        at = 0
        while at + 18 < len(data):
            end = at + 18 + int.from_bytes(data[at + 8 : at + 12], "big")
            found.add(data[at + 18 : end])
            at = end
    return [it for it in payments if it in found]


def flip(file: Path, offset: int) -> None:
    data = bytearray(file.read_bytes())
    data[offset] ^= 1
    file.write_bytes(data)


def check(name: str, spoil: Callable[[list[Path]], object], words: str) -> bool:
    pool = Path(shutil.copytree(source.pool, ROOT / name))
    spoil(sorted(pool.glob("*.segment")))
    intact = intact_in(sorted(pool.glob("*.segment")))
    due = [it for it in intact if it != child or parent in intact]
    node = Node(name).start()
    status, output = run_import(pool, node)
    say(f"{name}: exits with {status}")
    return status == 3 and words in output and holds_just(node, due)


def one_segment_alone() -> bool:
    file = Path(shutil.copy(source.segments()[1], ROOT / "copy"))
    node = Node("alone").start()
    is_whole = run_import(file, node)[0] == 0 and holds_just(node, intact_in([file]))
    flip(file, 100)
    other = Node("other").start()
    return is_whole and run_import(file, other)[0] == 3 and holds_just(other, intact_in([file]))


def parents_last() -> bool:
    chained = chains(30_000)
    pool = stopped_node_with(chained).pool
    first = min(pool.glob("*.segment"))
    (pool / "format").unlink()
    first.rename(pool / "last.segment")
    node = Node("unordered").start()
    run_import(pool, node)
    return holds_just(node, chained)


verdicts = [
    check("bit", lambda files: flip(files[1], 50_000), source.segments()[1].name),
    check("parent", lambda files: flip(files[0], 100), "1 descend from a transaction"),
    check("gone", lambda files: files[1].unlink(), "missing"),
    check("short", lambda files: os.truncate(files[1], 100_000), source.segments()[1].name),
    check("format", lambda files: (files[0].parent / "format").unlink(), "cannot be checked"),
    one_segment_alone(),
    parents_last(),
]
say(verdicts)
raise SystemExit(0 if all(verdicts) else 1)
