"""W170: Bridges do not know the transaction of a payment that is dated over an hour ahead, though their nodes hold it. So they wrap its punctual children without that parent.

No fault, and the clocks of all nodes and bridges are right. 20 payments are made on Tidewire by a wallet whose clock is 2 h ahead, stamped by the rule. Each has a
punctual child on Tidewire, and so goes to the legacy network (N51's fix). Each then gets a second punctual child there, which must cross with its parent.
The second bridge's node is 0.5 s away, and no child may become two transactions. With --control the wallet's clock is 2 h behind.
With --chain one payment is dated 2 h behind (in the control, 10 minutes), and a punctual chain spends it at once. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import base64, collections

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))


class Distant(Proxy):
    def copy(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                time.sleep(0.25)
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


one = Node("one", "--no-discovery", listens=True, program=BRIDGE_NODE).start()
two = Node("two", "--no-discovery", Distant(lambda: one.address), program=BRIDGE_NODE).start()
need(until(lambda: one.is_ready() and two.is_ready()))
legacy = free_address()
spawn(BRIDGE, "stand-in", "--listen", legacy, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(legacy)))
for node in (one, two):
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", legacy, stderr=subprocess.DEVNULL)
payment = lambda time_ms, *parents: struct.pack(">QB", time_ms, len(parents)) + b"".join(hashlib.sha256(it).digest() for it in parents) + os.urandom(50)
if "--chain" in sys.argv:
    body = lambda it: it[10 + 40 * it[9] :]
    chain = [make(created=(time_ms := now()) + 20_000, payload=payment(time_ms + 20_000 - (600_000 if CONTROL else 7_320_000)))]
    one.pay(chain[0])
    for _ in range(12):
        chain.append(make([chain[-1]], created=max(time_ms := now(), int(id_of(chain[-1])[:16], 16)), payload=payment(time_ms, body(chain[-1]))))
        one.pay(chain[-1])
        time.sleep(1.5)
    listing = one.ask("/v1/admissions?follow=false&bodies=true&partial=true")[1].splitlines()
    counts = collections.Counter(body(base64.b64decode(json.loads(it)["body"])) for it in listing)
    say(f"{(doubled := sum(counts[body(it)] > 1 for it in chain[1:]))} of 12 punctual descendants became two transactions")
    sys.exit(bool(doubled))
parents = [make(created=(time_ms := now()), payload=payment(time_ms + (-7_200_000 if CONTROL else 7_200_000))) for _ in range(20)]
one.accept(parents)
need(until(lambda: all(map(two.holds, parents))))
time.sleep(3)
first = [payment(now(), it[10:]) for it in parents]
for parent, child in zip(parents, first):
    one.pay(make([parent], created=int.from_bytes(child[:8], "big"), payload=child))
    time.sleep(0.1)
time.sleep(3)
second = [payment(now(), it[10:]) for it in parents]
wallet = socket.create_connection(legacy.split(":"))
wallet.sendall(framed(second))
time.sleep(8)
envelopes = collections.defaultdict(list)
for line in one.ask("/v1/admissions?follow=false&bodies=true&partial=true")[1].splitlines():
    body = base64.b64decode(json.loads(line)["body"])
    envelopes[body[10 + 40 * body[9] :]].append(body)
need(all(envelopes[it] for it in second), "the legacy children did not cross")
doubled, orphaned = sum(len(envelopes[it]) > 1 for it in first), sum(all(it[9] == 0 for it in envelopes[child]) for child in second)
say(f"{doubled} of 20 children from Tidewire became two transactions, and {orphaned} of 20 from the legacy network crossed without their parent")
sys.exit(bool(doubled or orphaned))
