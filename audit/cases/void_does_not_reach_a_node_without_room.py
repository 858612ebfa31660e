"""W1467. One node accepts a revocation, and then links to one that has no room for another void. That must come to heed it."""

import sys

from harness import CONTROL, ROOT, Node, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

crowded, other = Node("crowded", "--owner", OWNER, listens=True).start(), Node("other", "--owner", OWNER).start()
leaked, large = Sponsor("leaked").start(crowded.api), tidewire("sponsor", "init", ROOT / "large")
for _ in range(17):
    tidewire("grant", "--owner-key", OWNER_KEY, "--sponsor", large, "--rate", "1GB")
revocations = tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", large, "--print-for", "now").split()
# Two of its grants may share an account.
crowded.accept(list({it[20:24]: bytes.fromhex(it) for it in revocations}.values())[: 1023 if CONTROL else 1024])
payment = leaked.one_payment()
tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", leaked.key, "--api", other.api)
need(other.submit(payment) == "void")

other.stop()
other.start(crowded)
need(until(lambda: crowded.status()["transactions"] > (1023 if CONTROL else 1024)), "the revocation does not spread")
is_heeded = until(lambda: crowded.submit(payment) == "void", 10, 0.2)
say(f"the revoked sponsor's payment gets `{crowded.submit(payment)}`")
sys.exit(not is_heeded)
