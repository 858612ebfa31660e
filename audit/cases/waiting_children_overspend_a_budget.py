"""H1363: A thief has sixteen batches that all use one voucher wait for a parent, and then submits that. A pool may keep about one batch.

With --control the parent comes first.
"""

import hashlib
import os
import struct
import sys
import threading
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey  # type: ignore
from harness import CONTROL, Node, need, say, until
from sponsoring import NEUTRAL, OWNER, OWNER_KEY, Sponsor, tidewire

BATCHES, NETWORK = 16, hashlib.sha256(bytes.fromhex(OWNER) + b"kestrel").digest()


def id_of(payment: bytes) -> bytes:
    digest = hashlib.sha256(payment).digest()
    return payment[1:9] + digest[:16] + payment[-4:] + digest[20:]


def child_of(parent: bytes) -> bytes:
    draft = b"\2" + parent[1:9] + b"\1" + id_of(parent) + os.urandom(600) + NEUTRAL + NEUTRAL + bytes(32)
    voucher = grant[:2] + bytes(2)
    words = parent[1:9] + struct.pack(">I", len(draft) + 176) + hashlib.sha256(draft).digest() + grant + voucher
    return draft + grant + key.sign(b"tidewire endorsement 1\0" + NETWORK + words) + voucher


node, key = Node("node", "--owner", OWNER).start(), Ed25519PrivateKey.from_private_bytes(os.urandom(32))
terms = ["--sponsor", key.public_key().public_bytes_raw().hex(), "--rate", "100kB"]
grant = bytes.fromhex(tidewire("grant", "--owner-key", OWNER_KEY, *terms).split()[0])
parent = Sponsor("sound").start(node.api).one_payment()
batches = [[child_of(parent) for _ in range(1000)] for _ in range(BATCHES)]

if CONTROL:
    node.accept([parent])
senders = [threading.Thread(target=node.batch, args=[it]) for it in batches]
for sender in senders:
    sender.start()
    time.sleep(0.2)
time.sleep(1)
node.accept([parent])
for sender in senders:
    sender.join()
need(until(lambda: bool(node.status()["owner"]["voids"])), "the grant is not void")
kept, size = node.status()["transactions"] - 1, len(batches[0][0])
say(f"the pool keeps {kept} of them, {kept * size / 1e6:.1f} MB, in a slice whose budget is {6400 // size}")
sys.exit(kept > 3000)
