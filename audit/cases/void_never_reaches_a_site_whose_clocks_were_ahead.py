"""W1452. A new site's two nodes share a clock that is 40 days ahead. They join the network, and their clocks are put right.

A sponsor with the usual grant of 30 days has been revoked before. Once the site's node is ready it must know that void.
With --control the clocks are right all along.
"""

import hashlib
import json
import sys
import time

from harness import CONTROL, Node, Proxy, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

ERROR_MS = 0 if CONTROL else 40 * 86_400_000
# A revocation leaves the pool after one lifetime, and its void stays.
FLAGS = ["--owner", OWNER, "--no-discovery", "--ttl", "10s", "--max-clock-error", "10s"]


def id_of(payment: bytes) -> str:
    digest = hashlib.sha256(payment).digest()
    return (payment[1:9] + digest[:16] + payment[-4:] + digest[20:]).hex()


def voids_of(node: Node) -> list[object]:
    return node.status()["owner"]["voids"]


seed = Node("seed", *FLAGS, listens=True).start()
other = Node("other", *FLAGS, seed, listens=True).start()
need(until(lambda: seed.is_ready() and other.is_ready()))
leaked = Sponsor("leaked")
leaked.grants.write_text(tidewire("grant", "--owner-key", OWNER_KEY, "--sponsor", leaked.key, "--rate", "100kB"))
account = int(leaked.grants.read_text()[:4], 16)
say(tidewire("revoke", "--owner-key", OWNER_KEY, "--account", account, "--api", seed.api))

is_open = False
uplink = Proxy(lambda: seed.address if is_open else None)
mate = Node("mate", *FLAGS, listens=True).set_clock_error(ERROR_MS).start()
site = Node("site", *FLAGS, mate, uplink).set_clock_error(ERROR_MS).start()
need(until(lambda: not json.loads(seed.ask("/v1/digest?partial=true")[1])["count"], 60, 0.5), "the revocation does not expire")
time.sleep(12)

is_open = True
need(until(lambda: site.status()["peers"]["outbound"] >= 2, 60), "the site does not link to the network")
time.sleep(3)
for node in (mate, site):
    node.set_clock_error(0)
need(until(site.is_ready, 60), "the site's node does not become ready")
knows_it = until(lambda: voids_of(site) == voids_of(seed), 35, 0.2)
say(f"the site's node is ready, and knows of {len(voids_of(site))} voids; the seed knows of {len(voids_of(seed))}")

payment = leaked.start(site.api).one_payment() if not knows_it else None
if payment:
    say("a payment of the revoked grant is", site.get(id_of(payment)), "there, and", seed.get(id_of(payment)), "at the seed")
    say("submitted there, it is", site.submit(payment))
sys.exit(not knows_it)
