"""L88: an import sends nothing to a node that does not name its network, whatever the two have in common (L100).

A gateway makes this release look like that. A network of one can also start afresh once part of its pool has expired (L89).
"""

import json
import shutil
import sys
import time
from pathlib import Path
from typing import Any

from harness import BINARY, Gateway, Node, framed, make, now, run, say
from importing import holds_just, run_import, stopped_node_with


def as_earlier_release(node: Node) -> Any:
    def answer(line: str) -> tuple[int, bytes] | None:
        if "/v1/status" in line:
            return 200, json.dumps({key: it for key, it in node.status().items() if key != "network"}).encode()
        return (404, b'{"code":"not_found","detail":"no such path"}') if "/v1/imports" in line else None

    return Gateway(node, answer)


def is_refused() -> list[bool]:
    payments, stranger, peer = [make() for _ in range(20)], Node("stranger").start(), Node("peer").start()
    source = stopped_node_with(payments)
    peer.accept(payments[:10])
    outcomes = [run_import(source.folder, as_earlier_release(node)) for node in (stranger, peer)]
    refusals = [status == 1 and "upgrade it first" in output for status, output in outcomes]
    return [*refusals, holds_just(stranger, []), holds_just(peer, payments[:10])]


def is_refused_after_a_renaming(is_source_renamed: bool) -> bool:
    """L100: both still hold what they had in common before."""
    other, shared = Node("other").start(), [make()]
    source = stopped_node_with([*other.accept(shared), make()])
    if not is_source_renamed:
        other.stop()
    run(f"{BINARY} adopt --network renamed --data-dir {(source if is_source_renamed else other).folder}")
    if not is_source_renamed:
        other.start("--network", "renamed")
    moved, backup = (Path(shutil.copytree(source.pool, f"{source.folder}.{name}")) for name in ("moved", "backup"))
    for file in source.folder.glob("state*"):
        shutil.copy(file, backup)
    statuses = [run_import(path, as_earlier_release(other))[0] for path in (source.folder, moved, backup)]
    return statuses == [1] * 3 and holds_just(other, shared)


def starts_afresh() -> bool:
    node = Node("lone", "--ttl", "60s", "--max-clock-error", "5s").start()
    node.json("/v1/imports", framed([make(created=now() - 61_000)]))
    living = node.accept([make()])
    node.stop()
    time.sleep(5)
    status, output = run_import(node.pool.rename(node.folder / "pool.1"), node.start())
    return status == 0 and "Expired: 1" in output and holds_just(node, living)


verdicts = [*is_refused(), *map(is_refused_after_a_renaming, [True, False]), starts_afresh()]
say(verdicts)
sys.exit(0 if all(verdicts) else 1)
