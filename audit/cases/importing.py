"""What the cases of `tidewire import` share."""

import hashlib
import json
import random
import subprocess
from pathlib import Path

from harness import BINARY, Node, id_of, make, spawn


def chains(count: int, size: int = 400) -> list[bytes]:
    """Payments of 50 wallets, each of which spends its last one and now and then another wallet's."""
    last: dict[int, bytes] = {}
    made = []
    for number in range(count):
        wallets = {number % 50, *([random.randrange(50)] if number % 7 == 0 else [])}
        last[number % 50] = make([last[it] for it in wallets if it in last], size)
        made.append(last[number % 50])
    return made


def stopped_node_with(payments: list[bytes], *flags: str) -> Node:
    """Its segments are small, so that there are several."""
    node = Node("source", "--max-pool-size", "128MiB", *flags).start()
    node.accept(payments)
    node.kill()
    return node


def start_import(path: Path, node: Node, *flags: object) -> "subprocess.Popen[str]":
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return spawn(BINARY, "import", path, "--api", node.api, *flags, **pipes)


def run_import(path: Path, node: Node, *flags: object) -> tuple[int, str]:
    """The exit status, and all that it printed."""
    command = start_import(path, node, *flags)
    output = command.communicate(timeout=120)[0]
    print(output, end="")
    return command.returncode, output


def listing(node: Node) -> list[str]:
    lines = node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()
    return [it["id"] for it in map(json.loads, lines) if "id" in it]


def parents_of(payment: bytes) -> list[str]:
    return [payment[10 + 40 * at : 50 + 40 * at].hex() for at in range(payment[9])]


def holds_just(node: Node, payments: list[bytes]) -> bool:
    """Whether it lists each of these once, behind its parents, and nothing else."""
    listed = listing(node)
    place = {id: at for at, id in enumerate(listed)}
    if sorted(listed) != sorted(map(id_of, payments)):
        print(f"it lists {len(listed)}, where {len(payments)} are due")
        return False
    return all(place[parent] < place[id_of(it)] for it in payments for parent in parents_of(it))


def contents(folder: Path) -> dict[Path, tuple[int, bytes]]:
    files = (it for it in folder.rglob("*") if it.is_file())
    return {it: (it.stat().st_mtime_ns, hashlib.sha256(it.read_bytes()).digest()) for it in files}
