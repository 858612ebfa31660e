"""W1451. A lone node has lost its file `voids`, and is restarted while it searches its pool. The revocation there must still come into force.

With --control the search ends before the restart.
"""

import hashlib
import os
import struct
import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey  # type: ignore
from harness import CONTROL, Node, framed, need, now, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, draft, tidewire

SLICES, NETWORK = 100_000, hashlib.sha256(bytes.fromhex(OWNER) + b"kestrel").digest()


def endorsed(stamp_ms: int) -> bytes:
    """One payment for each slice of the last hours, which no running sponsor would endorse now."""
    payment, voucher = draft(stamp_ms), grant[:2] + bytes(2)
    words = struct.pack(">QI", stamp_ms, len(payment) + 176) + hashlib.sha256(payment).digest() + grant + voucher
    return payment + grant + key.sign(b"tidewire endorsement 1\0" + NETWORK + words) + voucher


def import_batch(batch: list[bytes]) -> None:
    answers = lambda: node.json("/v1/imports", framed(batch)).get("results", [{}])
    need(until(lambda: all(it.get("code") == "accepted" for it in answers())), "an import has failed")


def import_all(transactions: list[bytes]) -> None:
    for at in range(0, len(transactions), 1000):
        import_batch(transactions[at : at + 1000])


def knows_the_void() -> bool:
    return bool(node.status()["owner"]["voids"])


node, leaked, key = Node("node", "--owner", OWNER).start(), Sponsor("leaked"), Ed25519PrivateKey.from_private_bytes(os.urandom(32))
terms = ["--sponsor", key.public_key().public_bytes_raw().hex(), "--rate", "1MB", "--from", "2020-01-01T00:00:00Z", "--for", "80years"]
grant, began_ms = bytes.fromhex(tidewire("grant", "--owner-key", OWNER_KEY, *terms).split()[0]), now() - SLICES * 64
stolen = leaked.start(node.api).one_payment()
leaked.kill()
then = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(began_ms // 1000))
revocation = bytes.fromhex(tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", leaked.key, "--print-for", then))
import_all([revocation, *(endorsed(began_ms + 64 * it) for it in range(SLICES))])
need(knows_the_void())
node.stop()

for it in node.folder.glob("voids*"):
    it.unlink()
node.launch()
if CONTROL:
    need(until(lambda: node.ask("/healthz")[0] == 200 and knows_the_void()))
    time.sleep(1)
until((node.folder / "voids").exists, 10, 0.001)
node.kill()
node.start()
is_in_force = until(knows_the_void, 20, 0.2)
say(f"the node holds the revocation: {node.holds_on_disk(revocation)}; it is in force: {is_in_force}")
say("a payment of the revoked grant is", node.submit(stolen))
sys.exit(not is_in_force)
