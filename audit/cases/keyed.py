"""Nodes whose rule gives keys, and payments for them. `payments-node` must be beside $TIDEWIRE.

Payer and sponsor are the neutral point, whose one signature fits any message under ZIP 215. So nothing has to be signed.
"""

import itertools
import os
import pathlib
import struct
import threading
import time

from harness import BINARY, ROOT, Node, make

NEUTRAL = b"\1" + bytes(31)
SIGNED = NEUTRAL + NEUTRAL + bytes(32)


def keyed_node(name: str, *flags: object, **options: bool) -> Node:
    (ROOT / "sponsors").write_text(NEUTRAL.hex() + "\n")
    return Node(
        name,
        "--rule-file",
        ROOT / "sponsors",
        *flags,
        program=pathlib.Path(BINARY).with_name("payments-node"),
        **options,
    )


def payment(key: bytes) -> bytes:
    return make(payload=key + struct.pack(">Q", 1) + os.urandom(158) + 2 * SIGNED)


def keep_paying(node: Node, rate: int) -> None:
    def pay() -> None:
        for step in itertools.count(1):
            node.batch([payment(os.urandom(32)) for _ in range(rate // 20)])
            time.sleep(max(0, began + step / 20 - time.time()))

    began = time.time()
    threading.Thread(target=pay, daemon=True).start()
