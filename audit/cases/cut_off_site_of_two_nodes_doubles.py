"""W183: W169 was also left for a site with two nodes: after a cut of 70 s, all its payments become two transactions.

The site's nodes are each other's peers, so both stay ready. It loses its line to Tidewire and the one to its legacy node, and accepts 200 punctual payments.
The legacy link is back 2 s before the other. With --control the site has one node. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import base64, collections

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
cut, legacy = set(), [free_address(), free_address()]
start = lambda name, *seeds, **options: Node(name, *seeds, "--no-discovery", program=BRIDGE_NODE, **options).start()
other = core = start("core", listens=True)
for _ in range(3):
    other = start("other", other, listens=True)
lines = [Proxy(lambda address=address: None if address in cut else address) for address in (core.address, legacy[0])]
site = start("site", lines[0], listens=True)
if not CONTROL:
    twin = start("twin", site, listens=True)
    site.stop(), site.start(twin)
need(until(lambda: all(it.is_ready() for it in NODES)))
spawn(BRIDGE, "stand-in", "--listen", legacy[0], stderr=subprocess.DEVNULL)
spawn(BRIDGE, "stand-in", "--listen", legacy[1], "--peer", legacy[0], stderr=subprocess.DEVNULL)
need(until(lambda: all(map(is_listening, legacy))))
for node, address in [(site, lines[1].address), (other, legacy[1])]:
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
time.sleep(5)
cut, paid = {core.address, legacy[0]}, []
for line in lines:
    line.close()
for _ in range(200):
    paid.append(site.pay(make(created=(time_ms := now()), payload=struct.pack(">QB", time_ms, 0) + os.urandom(50))))
    time.sleep(0.01)
time.sleep(65)
say("the site is ready:", site.is_ready())
cut = {core.address}
time.sleep(2)
cut = set()
healed_at = time.time()
need(until(lambda: all(map(other.holds, paid)), 90, 0.2), "the cut did not heal")
say(f"the other bridge's node had the first envelopes {time.time() - healed_at:.1f} s after the heal")
time.sleep(20)
listing = other.ask("/v1/admissions?follow=false&bodies=true&partial=true")[1].splitlines()
doubled = sum(it > 1 for it in collections.Counter(base64.b64decode(json.loads(it)["body"])[10:] for it in listing).values())
say(f"{doubled} of {len(paid)} became two transactions")
sys.exit(doubled > 10)
