"""H1363: a thief dials a listener, sends 5,000 orphans that all use one voucher, and then their parent. A pool may keep about one batch.

With --control the parent comes first.
"""

import hashlib
import os
import struct
import sys

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey  # type: ignore
from harness import CONTROL, Node, need, say, until
from peer import PULL, Peer
from sponsoring import NEUTRAL, OWNER, OWNER_KEY, Sponsor, tidewire

ORPHANS, NETWORK = 5000, hashlib.sha256(bytes.fromhex(OWNER) + b"kestrel").digest()


def id_of(payment: bytes) -> bytes:
    digest = hashlib.sha256(payment).digest()
    return payment[1:9] + digest[:16] + payment[-4:] + digest[20:]


def child_of(parent: bytes) -> bytes:
    draft = b"\2" + parent[1:9] + b"\1" + id_of(parent) + os.urandom(600) + NEUTRAL + NEUTRAL + bytes(32)
    voucher = grant[:2] + bytes(2)
    words = parent[1:9] + struct.pack(">I", len(draft) + 176) + hashlib.sha256(draft).digest() + grant + voucher
    return draft + grant + key.sign(b"tidewire endorsement 1\0" + NETWORK + words) + voucher


node, key = Node("node", "--owner", OWNER, listens=True).start(), Ed25519PrivateKey.from_private_bytes(os.urandom(32))
terms = ["--sponsor", key.public_key().public_bytes_raw().hex(), "--rate", "100kB"]
grant = bytes.fromhex(tidewire("grant", "--owner-key", OWNER_KEY, *terms).split()[0])
parent = Sponsor("sound").start(Node("other", "--owner", OWNER).start().api).one_payment()
children, slice_number = [child_of(parent) for _ in range(ORPHANS)], int.from_bytes(parent[1:9], "big") // 64
Peer.network = node.status()["network"].encode()
thief = Peer(node, wants=[PULL])

if CONTROL:
    need(thief.deliver([parent], slice_number), "the parent was not taken")
    thief.deliver(children, slice_number)
else:
    need(thief.deliver(children, slice_number), "the orphans were not taken")
    need(until(lambda: node.status()["orphan_bytes"] > ORPHANS * len(children[0])), "the orphans were not kept")
    need(thief.deliver([parent], slice_number), "the parent was not taken")
need(until(lambda: bool(node.status()["owner"]["voids"])), "the grant is not void")
need(until(lambda: node.status()["orphan_bytes"] == 0), "the orphans are still there")
kept, size = node.status()["transactions"] - 1, len(children[0])
say(f"the pool keeps {kept} of them, {kept * size / 1e6:.1f} MB, in a slice whose budget is {6400 // size}")
sys.exit(kept > 1000)
