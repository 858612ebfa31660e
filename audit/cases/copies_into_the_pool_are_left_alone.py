"""L15: files that are being copied into `pool` lose records, since the node takes a copy that has paused for damage.

Four segments with the only copies have been cut short or removed, and the node has run without what they held. Each is copied back under its old
name in another way, which opens the file anew after a pause. The node runs, and is killed and started, in that pause.
It must report the files and leave them as they are. An import of each must then restore all, and a follower be given it.
"""

import json
import os
import re
import sys
import time
from pathlib import Path

from harness import Node, id_of, make, need, say, until
from importing import holds_just, run_import


def write_at(path: Path, offset: int, piece: bytes, length: int = 0) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
        os.pwrite(file.fileno(), piece, offset)
        if length:
            file.truncate(length)


def foreign_files() -> float:
    found = re.search(r"^tidewire_pool_foreign_files (\S+)", node.ask("/metrics")[1].decode(), re.MULTILINE)
    return float(found[1]) if found else 0


node, payments = Node("node"), [make()]
for _ in range(4):
    first = len(payments) - 1
    for _ in range(100):
        payments.append(make([payments[-1]]))
    node.start().accept(payments[first:])
    node.stop()
node.start()
time.sleep(1.5)
node.stop()
wholes = {it: it.read_bytes() for it in node.segments() if it.stat().st_size > 10_000}
need(len(wholes) == 4)
(in_order, sized_first, end_first, mended), half = wholes, 20_000
for path in in_order, sized_first, end_first:
    path.unlink()
os.truncate(mended, half)
later = node.start().accept([make()])
until(lambda: not mended.exists(), 8)
followed = [json.loads(it) for it in node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()]

write_at(in_order, 0, wholes[in_order][:half])
write_at(sized_first, 0, wholes[sized_first][:half], len(wholes[sized_first]))
for path in end_first, mended:
    write_at(path, half, wholes[path][half:])
is_reported = until(lambda: foreign_files() == 4, 12, 0.2)
node.kill()
node.start()
for path in in_order, sized_first:
    write_at(path, half, wholes[path][half:])
for path in end_first, mended:
    write_at(path, 0, wholes[path][:half])
is_reported &= foreign_files() == 4 and all(it.name in node.log.read_text() for it in wholes)

statuses = [run_import(it, node)[0] for it in wholes]
are_unchanged = all(path.exists() and path.read_bytes() == whole for path, whole in wholes.items())
is_whole = until(lambda: node.ask("/v1/admissions?follow=false")[0] == 200) and holds_just(node, payments + later)
followed += map(json.loads, node.ask(f"/v1/admissions?follow=false&after={followed[-1]['cursor']}")[1].splitlines())
skipped = len({id_of(it) for it in payments} - {it.get("id") for it in followed})
say(f"reported: {is_reported}; unchanged: {are_unchanged}; imports: {statuses}; whole: {is_whole}; a follower skips {skipped}")
sys.exit(0 if is_reported and are_unchanged and not any(statuses) and is_whole and not skipped else 1)
