"""W137: It came back if the clock of the first bridge's node is 30 s behind, which the network allows and the node's status reports: a healed node's payments all become two transactions.

A wallet's node accepts 200 payments, stamped by the rule, and is cut off for 65 s. The bridges' machines have the right time.
The case fails if over 5% become two transactions. With --control all clocks are right. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import base64, collections

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
is_cut, legacy = False, [free_address(), free_address()]
start = lambda name, *seeds, **options: Node(name, *seeds, "--no-discovery", program=BRIDGE_NODE, **options).start()
core = start("core", listens=True)
one = Node("one", core, "--no-discovery", listens=True, program=BRIDGE_NODE).set_clock_error(0 if CONTROL else -30_000).start()
two = start("two", core, listens=True)
line = Proxy(lambda: None if is_cut else (core if "--apart" in sys.argv else one).address)
shop = start("shop", line)
need(until(lambda: all(it.is_ready() for it in NODES)))
spawn(BRIDGE, "stand-in", "--listen", legacy[0], stderr=subprocess.DEVNULL)
spawn(BRIDGE, "stand-in", "--listen", legacy[1], "--peer", legacy[0], stderr=subprocess.DEVNULL)
need(until(lambda: all(map(is_listening, legacy))))
for node, address in zip((one, two), legacy):
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
is_cut, paid = True, []
line.close()
for _ in range(200):
    paid.append(shop.pay(make(created=(time_ms := now()), payload=struct.pack(">QB", time_ms, 0) + os.urandom(50))))
    time.sleep(0.01)
time.sleep(65)
is_cut = False
need(until(lambda: all(map(two.holds, paid)), 90, 0.5), "the cut did not heal")
time.sleep(20)
say("the first node knows that its clock is ahead by", one.status()["clock_ahead_ms"], "ms")
lines = two.ask("/v1/admissions?follow=false&bodies=true&partial=true")[1].splitlines()
doubled = sum(it > 1 for it in collections.Counter(base64.b64decode(json.loads(it)["body"])[10:] for it in lines).values())
say(f"{doubled} of {len(paid)} became two transactions")
sys.exit(doubled > 10)
