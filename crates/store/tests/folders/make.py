"""Has the old programs write the pools beside this file, which `tests/store/migrate.rs` opens.

Usage: make.py NAME TIDEWIRE, where NAME is that of the folder, and begins with the commit of that program

Beside each pool, `held.txt` has the ID of every transaction that is intact in it, and `followed.txt` has the cursor and the ID
of each line that a follower was given in the last run.
"""

import json
import shutil
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[3] / "audit/cases"))

from harness import Node, id_of, make, need

RECORD_SIZE = 18 + 200


def run_with(node: Node, payments: list[bytes]) -> tuple[Path, bytes]:
    """Gives it one more segment, and has that sealed. Returns its path and its bytes."""
    node.start().accept(payments)
    node.stop()
    settle(node, 2)
    path = next(it for it in node.segments() if payments[0] in it.read_bytes())
    return path, path.read_bytes()


def settle(node: Node, seconds: float) -> None:
    node.start()
    time.sleep(seconds)
    node.stop()


def fresh(count: int) -> list[bytes]:
    return [make(size=RECORD_SIZE - 18) for _ in range(count)]


def follow_and_kill(node: Node) -> str:
    lines = map(json.loads, node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
    node.kill()
    return "".join(f"{it['cursor']} {it['id']}\n" for it in lines)


def save(name: str, node: Node, held: list[bytes], followed: str) -> None:
    shutil.rmtree(HERE / name, ignore_errors=True)
    shutil.copytree(node.pool, HERE / name / "pool")
    (HERE / name / "held.txt").write_text("".join(f"{id_of(it)}\n" for it in held))
    (HERE / name / "followed.txt").write_text(followed)


def sound(name: str, program: str) -> None:
    node, parents = Node(name, program=program), fresh(12)
    children = [make([it], 200) for it in parents]
    run_with(node, parents[:6])
    run_with(node, parents[6:])
    node.start().accept(children)
    save(name, node, parents + children, follow_and_kill(node))


def amid_copies(name: str, program: str) -> None:
    """Four segments are being copied back. Three of the copies end after the node has been killed."""
    node, groups = Node(name, program=program), [fresh(count) for count in (8, 8, 30, 8)]
    (paused, _), (resumed, resumed_whole), (holed, holed_whole), (missed, missed_whole) = (run_with(node, it) for it in groups)
    children = [make([group[-1]], 200) for group in groups[1:]] + fresh(2)
    run_with(node, children)
    missed.unlink()
    settle(node, 1)
    for path in paused, resumed:
        path.write_bytes(path.read_bytes()[: 5 * RECORD_SIZE + 9])
    missed.write_bytes(missed_whole[: 3 * RECORD_SIZE + 9])
    with open(holed, "r+b", buffering=0) as copy:
        copy.write(holed_whole[:1024] + bytes(4096))
        node.start().ask("/v1/admissions?follow=false&partial=true")
        time.sleep(12)
        followed = follow_and_kill(node)
        copy.seek(0)
        copy.write(holed_whole)
    for path, whole in (resumed, resumed_whole), (missed, missed_whole):
        with open(path, "r+b") as rest:
            rest.write(whole)
    rests = sorted(it.stat().st_size > 0 for it in node.pool.glob("*.rest"))
    need(rests == [False, True, True] and any(node.pool.glob("*.partial")) and ".o" in followed, "it has not set them aside")
    save(name, node, groups[0][:5] + [it for group in groups[1:] for it in group] + children, followed)


(amid_copies if sys.argv[1].endswith("-amid-copies") else sound)(sys.argv[1], sys.argv[2])
