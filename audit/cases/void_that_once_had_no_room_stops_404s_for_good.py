"""T1453. A revocation finds no room among 1,024 voids. Those expire, and it is sent again and accepted.

Both nodes must then give 404s and digests. `--control` has 1,023 voids, so that it finds room at once.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, id_of, make, need, now, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

FLAGS = ["--owner", OWNER, "--ttl", "10s", "--max-clock-error", "4s"]


def revocations(sponsor: str) -> list[str]:
    return tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", sponsor, "--print-for", "now").split()


def answers() -> list[int]:
    paths = [f"/v1/transactions/{id_of(make(created=now() - 1000))}", "/v1/digest"]
    return [it.ask(path)[0] for it in (node, peer) for path in paths]


node = Node("node", *FLAGS, listens=True).start()
peer = Node("peer", *FLAGS, node).start()
need(until(node.is_ready))
leaked, large = Sponsor("leaked"), tidewire("sponsor", "init", ROOT / "large")
for _ in range(17):
    tidewire("grant", "--owner-key", OWNER_KEY, "--sponsor", large, "--rate", "1GB", "--for", "20s")
node.accept(list({it[20:24]: bytes.fromhex(it) for it in revocations(large)}.values())[: 1023 if CONTROL else 1024])
say("the revocation gets", node.submit(bytes.fromhex(revocations(leaked.key)[0])))
need(until(lambda: len(node.status()["owner"]["voids"]) < 5, 90, 1))
node.pay(bytes.fromhex(revocations(leaked.key)[0]))
time.sleep(3)
is_kept = until(lambda: answers() == [404, 200] * 2, 45, 1)
say("an absent ID and a digest get", answers())
sys.exit(not is_kept)
