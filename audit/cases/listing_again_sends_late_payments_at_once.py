"""W137: N58's new listing sends at once all the late payments that the bridge is holding back to spread, so they come back in a second envelope.

As W137's case: a wallet's node accepts 200 punctual payments and is cut off for 65 s. Just before the heal, an unrelated payment with 65 parents comes before
the one that its envelope cannot name, and that comes just after the heal. In the control the child's envelope names all its 64 parents.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import base64, collections

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
is_cut, legacy = False, [free_address(), free_address()]
start = lambda name, *seeds, **options: Node(name, *seeds, "--no-discovery", program=BRIDGE_NODE, **options).start()
core = start("core", listens=True)
one, two = start("one", core, listens=True), start("two", core, listens=True)
line = Proxy(lambda: None if is_cut else (core if "--apart" in sys.argv else one).address)
shop = start("shop", line)
need(until(lambda: all(it.is_ready() for it in NODES)))
spawn(BRIDGE, "stand-in", "--listen", legacy[0], stderr=subprocess.DEVNULL)
spawn(BRIDGE, "stand-in", "--listen", legacy[1], "--peer", legacy[0], stderr=subprocess.DEVNULL)
need(until(lambda: all(map(is_listening, legacy))))
for node, address in zip((one, two), legacy):
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)


def wrap(parents=()):
    time.sleep(0.002)
    payment = struct.pack(">QB", time_ms := now(), len(parents)) + b"".join(hashlib.sha256(it).digest() for it, _ in parents) + os.urandom(50)
    return payment, make([it for _, it in parents[-64:]], created=time_ms, payload=payment)


def listen():
    reader = socket.create_connection(legacy[0].split(":")).makefile("rb")
    while size := reader.read(4):
        crossed_at.setdefault(reader.read(int.from_bytes(size, "big")), time.time())


crossed_at = {}
threading.Thread(target=listen, daemon=True).start()
is_cut, paid = True, []
line.close()
for _ in range(200):
    paid.append(shop.pay(make(created=(time_ms := now()), payload=(last := struct.pack(">QB", time_ms, 0) + os.urandom(50)))))
    time.sleep(0.01)
time.sleep(65)
parents = [wrap() for _ in range(65)]
core.accept([it for _, it in parents[1:] + [wrap(parents[1:] if CONTROL else parents)]])
time.sleep(1)
is_cut = False
need(until(lambda: one.holds(paid[-1]), 90, 0.005), "the cut did not heal")
healed_at = time.time()
one.pay(parents[0][1])
need(until(lambda: all(map(two.holds, paid)), 90, 0.5), "the cut did not heal")
time.sleep(20)
lines = two.ask("/v1/admissions?follow=false&bodies=true&partial=true")[1].splitlines()
doubled = sum(it > 1 for it in collections.Counter(base64.b64decode(json.loads(it)["body"])[10:] for it in lines).values())
say(f"the last reached the legacy network {crossed_at[last] - healed_at:.1f} s after its admission")
say(f"{doubled} of {len(paid)} became two transactions")
sys.exit(doubled > 10)
