"""H6: Inbound strangers keep everything from a node that has an honest outbound link, with no transaction of their own.

Links take turns message by message, and nothing is charged for decoding. A Pull of 256 kB can hold a million
elements, which are decoded, and then encoded again to be counted. So the honest link gets one message for each round
of those.

The strangers send 30 MB/s in all. With --control those bytes are messages of an unknown type, which are only
skipped. It fails if a payment takes over 10 s.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, say, until
from peer import PULL, Peer, message, number

Node.timeout_s = 120

links = 100
source = Node("node", listens=True).start()
victim = Node("node", source, listens=True).start()
assert until(victim.is_ready, 20)
filters = (b"\0" + number(2 * 16384 + 1) + number(1 << 16) + b"\x55" * 4096) * 63
heavy = message(200 if CONTROL else PULL, b"\0" + bytes(16) + filters)
strangers, began, delays = [Peer(victim) for _ in range(links)], time.time(), []


def pester(stranger):
    while stranger.is_open:
        stranger.send(heavy)
        time.sleep(max(0, began + stranger.sent * links / 30e6 - time.time()))


def load():
    while True:
        source.batch([make(payload=390) for _ in range(50)])
        time.sleep(0.05)


for work, arguments in [(load, [])] + [(pester, [it]) for it in strangers]:
    threading.Thread(target=work, args=arguments, daemon=True).start()
waiting = []
while time.time() - began < 60:
    waiting.append((time.time(), make(payload=390)))
    assert source.submit(waiting[-1][1]) == "accepted"
    time.sleep(1)
    came = [it for it in waiting if victim.holds(it[1])]
    delays, waiting = delays + [time.time() - at for at, _ in came], [it for it in waiting if it not in came]
slowest = max(delays + [time.time() - at for at, _ in waiting])
say(f"the slowest payment took {slowest:.0f} s or more; {len(waiting)} of {len(waiting) + len(delays)} have not come")
say(
    f"the node holds {victim.status()['transactions']} of {source.status()['transactions']}; ready: {victim.is_ready()};",
    f"it has read {sum(it['received_bytes'] for it in victim.status()['links']) / 60e6:.0f} MB/s",
)
sys.exit(slowest > 10)
