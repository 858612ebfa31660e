"""W183: a cut-off site's node is started 4 s before its lines come back, and all its payments become two transactions.

It loses both lines, accepts 200 punctual payments, and is down for 69 s. The legacy link is back 2 s before the other. In the control it is started 10 s before.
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
up_s = 10 if CONTROL else 4
site.kill(), time.sleep(73 - up_s), site.start(), time.sleep(up_s)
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
