"""W169: if the cut-off site's node is restarted during the cut, its payments all come back through the other bridge as second transactions.

A site has a node and a bridge, and loses both lines for 75 s. Its wallet makes 200 punctual payments. Halfway its node is killed and started again.
The legacy link is back 2 s before the other. The case fails if over 5% become two transactions. With --control there is no restart.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import base64, collections

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
cut, legacy = set(), [free_address(), free_address()]
start = lambda name, *seeds, **options: Node(name, *seeds, "--no-discovery", program=BRIDGE_NODE, **options).start()
core = start("core", listens=True)
other = start("other", core, listens=True)
lines = [Proxy(lambda address=address: None if address in cut else address) for address in (core.address, legacy[0])]
site = start("site", lines[0])
need(until(lambda: all(it.is_ready() for it in NODES)))
spawn(BRIDGE, "stand-in", "--listen", legacy[0], stderr=subprocess.DEVNULL)
spawn(BRIDGE, "stand-in", "--listen", legacy[1], "--peer", legacy[0], stderr=subprocess.DEVNULL)
need(until(lambda: all(map(is_listening, legacy))))
for node, address in [(site, lines[1].address), (other, legacy[1])]:
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
time.sleep(2)
cut, paid = {core.address, legacy[0]}, []
for line in lines:
    line.close()
for _ in range(200):
    paid.append(site.pay(make(created=(time_ms := now()), payload=struct.pack(">QB", time_ms, 0) + os.urandom(50))))
    time.sleep(0.01)
time.sleep(35)
if not CONTROL:
    site.kill(), site.start()
time.sleep(38)
say("unbroadcast at the site:", site.status()["unbroadcast"])
cut, healed_at = {core.address}, time.time()
time.sleep(2)
cut = set()
need(until(lambda: all(map(other.holds, paid)), 90, 0.2), "the cut did not heal")
say(f"the other bridge's node had the first envelopes {time.time() - healed_at:.1f} s after the heal")
time.sleep(20)
listing = other.ask("/v1/admissions?follow=false&bodies=true&partial=true")[1].splitlines()
doubled = sum(it > 1 for it in collections.Counter(base64.b64decode(json.loads(it)["body"])[10:] for it in listing).values())
say(f"{doubled} of {len(paid)} became two transactions")
sys.exit(doubled > 10)
