"""T706. A node loses its only copy of some payments, and their grant is revoked. No digest would count them, so none may wait for them."""

import shutil
import sys

from harness import Node, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

seed = Node("seed", "--owner", OWNER, listens=True).start()
gateway = Node("gateway", "--owner", OWNER, seed).start()
need(until(gateway.is_ready))
leaked = Sponsor("leaked").start(gateway.api)
payment = leaked.one_payment()
seed.stop()
gateway.accept([payment])
gateway.kill()
shutil.rmtree(gateway.pool)

seed.start()
tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", leaked.key, "--api", seed.api)
gateway.start()
need(until(gateway.is_ready))
give_digests = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (seed, gateway)), 15, 0.2)
say("both give a digest" if give_digests else f"the seed says: {seed.ask('/readyz')[1].decode()}")
sys.exit(not give_digests)
