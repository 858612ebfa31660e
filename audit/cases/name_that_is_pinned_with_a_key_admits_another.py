"""H119: a seed's name has two addresses. It is pinned with a key, yet the node links to another key that answers there.

In the control the name has one address.
"""

import sys
import time

from harness import CONTROL, HOST, ROOT, Node, isolate, make, need, run, say, until

isolate()
hosts, seeds = ROOT / "hosts", ROOT / "seeds"
hosts.write_text(f"{HOST} relay.internal\n" + ("" if CONTROL else "127.0.0.2 relay.internal\n"))
run(f"mount --bind {hosts} /etc/hosts")
seed = Node("seed", "--key-file", ROOT / "key", listens=True).start()
name, key = f"relay.internal:{seed.address.split(':')[1]}", seed.status()["key"]
seeds.write_text(name)
node = Node("node", "--no-discovery", "--seeds-file", seeds)
node.environment["RESOLV_MULTI"] = "on"
need(until(node.start().is_ready))
need(node.ask(f"/v1/admin/pins?peer={key}@{name}", method="PUT")[0] == 204)
time.sleep(1)
seed.stop()
other = Node("other").start("--listen", seed.address)
payment = node.pay(make())
has_leaked = until(lambda: other.holds(payment), 20, 0.2)
say(f"the seed's key is {key[:8]}; links:", [(it["dialled"], it["key"][:8]) for it in node.status()["links"]])
sys.exit(1 if has_leaked else 0)
