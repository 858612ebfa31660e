"""H923. A node has heard of a void for which it has no room. It must still not take that grant's payments from a peer."""

import sys

from harness import CONTROL, ROOT, Node, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire


def revocations(sponsor: str) -> list[bytes]:
    printed = tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", sponsor, "--print-for", "now").split()
    # Two of its grants may share an account.
    return list({it[20:24]: bytes.fromhex(it) for it in printed}.values())


crowded, other = Node("crowded", "--owner", OWNER, listens=True).start(), Node("other", "--owner", OWNER).start()
leaked, large = Sponsor("leaked").start(other.api), tidewire("sponsor", "init", ROOT / "large")
for _ in range(17):
    tidewire("grant", "--owner-key", OWNER_KEY, "--sponsor", large, "--rate", "1GB")
earlier = revocations(large)[: 1023 if CONTROL else 1024]
crowded.accept(earlier)
other.accept(earlier)
payment_id = other.pay(leaked.one_payment())
crowded.submit(revocations(leaked.key)[0])
need(crowded.get(payment_id) == 410, "the node has not heard of the void")

other.stop()
other.start(crowded)
need(until(lambda: crowded.status()["peers"]["inbound"] > 0), "the two do not link")
is_taken = until(lambda: crowded.get(payment_id) == 200, 10, 0.2)
say(f"a read of the void payment gets {crowded.get(payment_id)}")
sys.exit(is_taken)
