"""H1469. H102 is back on a network with an owner. A grant is revoked, and a node joins later, so it never gets
that grant's payments. A reader asks it for one of them by a wrong ID: the plain SHA-256 of version 1, without the
voucher. The node answers "it exists", and awaits that ID. Neither it nor its peer gives a digest until expiry, and a
restart does not help. No node has failed.

With --control the reader asks by the right ID. With --sound it asks by the wrong one, and nothing is revoked.
"""

import hashlib
import sys
import time

from harness import CONTROL, Node, id_of, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

FLAGS = ("--owner", OWNER, "--no-discovery")


def right_id(payment: bytes) -> str:
    digest = hashlib.sha256(payment).digest()
    return (payment[1:9] + digest[:16] + payment[-4:] + digest[20:]).hex()


def digests() -> list[int | None]:
    return [it.ask("/v1/digest")[0] for it in (late, neighbour)]


def all_give_digests() -> bool:
    return set(digests()) == {200}


first = Node("first", *FLAGS, listens=True).start()
gateway = Node("gateway", *FLAGS, first).start()
need(until(gateway.is_ready))
sponsor = Sponsor("leaked").start(gateway.api)
payment = sponsor.one_payment()
first.accept([payment])
if "--sound" not in sys.argv:
    tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", sponsor.key, "--api", first.api)

late = Node("late", *FLAGS, first, listens=True).start()
neighbour = Node("neighbour", *FLAGS, late).start()
need(until(all_give_digests, 30, 0.2), "no digests at the start")
time.sleep(3)
status, body = late.ask(f"/v1/transactions/{right_id(payment) if CONTROL else id_of(payment)}")
say(f"the reader gets {status}: {body.decode().strip()}")
time.sleep(5)
is_kept = until(all_give_digests, 50, 1)
say(f"digests of the node and of its peer: {digests()}; missing: {late.status()['missing']}")
if not is_kept:
    need(late.stop() == 0)
    late.start()
    say(f"after a restart they {'are given' if until(all_give_digests, 15, 1) else 'are still refused'}")
sys.exit(int(not is_kept))
