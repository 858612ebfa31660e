"""W310: A payment comes late, and expires while its node is paused. Payees that ask for a page of their key meanwhile get neither the payment nor
`overdue`, and their cursors pass it. It is a race at the node's waking, so several nodes try it several times.

With --control they follow the same key as a set of one. `payments-node` must lie beside the program.
"""

import concurrent.futures
import hashlib
import os
import pathlib
import signal
import struct
import sys
import threading
import time

from harness import BINARY, CONTROL, ROOT, Node, framed, id_of, make, need, now, until

PAYEES, NODE_COUNT, ROUNDS, LIFE_MS = 4, 8, 4, 7_320_000
KEY = os.urandom(32)
# Ed25519's base point and its order. With a secret and a nonce of 1, signing needs no library.
PUBLIC, ORDER = b"\x58" + b"\x66" * 31, 2**252 + 27742317777372353535851937790883648493


def payment(created: int) -> bytes:
    body = make(created=created, payload=KEY + struct.pack(">Q", 1) + os.urandom(100))
    for context in (b"tidewire example payment 2\0", b"tidewire example endorsement 2\0"):
        challenge = int.from_bytes(hashlib.sha512(PUBLIC + PUBLIC + context + body).digest(), "little")
        body += PUBLIC + PUBLIC + ((1 + challenge) % ORDER).to_bytes(32, "little")
    return body


def page(node: Node, start: str) -> dict:
    path = f"/v1/admissions/page?{start}"
    return node.json(path, KEY) if CONTROL else node.json(f"{path}&key={KEY.hex()}")


def is_told(node: Node, cursor: str, late: bytes) -> bool:
    for _ in range(3):
        answer = page(node, f"after={cursor}")
        if answer["overdue"] or any(it["id"] == id_of(late) for it in answer["admissions"]):
            return True
        cursor = answer["next"]
        time.sleep(0.5)
    return False


def count_untold(node: Node) -> int:
    cursor, late = page(node, "from=now")["next"], payment(now() - LIFE_MS + 6000)
    need(b"accepted" in node.ask("/v1/imports", framed([late]))[1], "the late payment was refused")
    time.sleep(3)
    node.process.send_signal(signal.SIGSTOP)
    threading.Timer(7, node.process.send_signal, [signal.SIGCONT]).start()
    time.sleep(1)
    with concurrent.futures.ThreadPoolExecutor(PAYEES) as payees:
        return sum(payees.map(lambda _: not is_told(node, cursor, late), range(PAYEES)))


(ROOT / "sponsors").write_text(PUBLIC.hex() + "\n")
flags, program = ("--no-discovery", "--rule-file", ROOT / "sponsors"), pathlib.Path(BINARY).with_name("payments-node")
peers = [Node("peer", *flags, listens=True, program=program).start() for _ in range(NODE_COUNT)]
nodes = [Node("node", *flags, it, program=program).start() for it in peers]
need(until(lambda: all(it.is_ready() for it in nodes)), "they are not ready")
for it in nodes:
    it.pay(payment(now()))

untold = tried = 0
with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as pool:
    while not untold and tried < ROUNDS * NODE_COUNT * PAYEES:
        untold, tried = sum(pool.map(count_untold, nodes)), tried + NODE_COUNT * PAYEES
print(f"payees that got neither their payment nor `overdue`: {untold} of {tried}")
sys.exit(int(untold > 0))
