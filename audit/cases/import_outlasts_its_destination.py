"""L93: a node comes back with an empty pool in the middle of an import, which goes on and exits with 0."""

import shutil
import sys
import threading

from harness import Gateway, Node, make, until
from importing import holds_just, run_import, stopped_node_with

payments = [make() for _ in range(1500)]
source, node, gate = stopped_node_with(payments), Node("node").start(), threading.Lock()
batches: list[str] = []


def wipe_ahead_of_the_second_batch(line: str) -> None:
    with gate:
        batches.extend([line] * ("/v1/imports?" in line))
        is_second = len(batches) == 2 and "/v1/imports?" in line
    if is_second:
        until(lambda: node.status()["transactions"] > 0)
        node.stop()
        shutil.rmtree(node.pool)
        node.start()


gateway = Node("gateway")
gateway.api = Gateway(node, wipe_ahead_of_the_second_batch).api
status = run_import(source.folder, gateway, "--admin-token-file", node.folder / "admin-token")[0]
sys.exit(0 if status == 1 and run_import(source.folder, node)[0] == 0 and holds_just(node, payments) else 1)
