"""N493: A name ends in a dot, so the resolver must not try its search domains. They are those of a Kubernetes pod, and the last has a wildcard.

The name is a seed, a pin, and what a listener advertises. Each must be reached.
"""

import sys

from harness import Node, isolate, say, until
from private_network import name_server

isolate()
NAMES = {"seed.relay.test": ["127.0.0.2"], "other.relay.test": ["127.0.0.3"]}
SEARCH = "default.svc.cluster.local svc.cluster.local cluster.local corp.test"
asked = name_server(lambda name: NAMES.get(name, ["127.0.0.9"] if name.endswith(".corp.test") else []), SEARCH)
seed = Node("seed", "--listen=127.0.0.2:7400").start()
Node("other", "--listen=127.0.0.3:7400", "--advertise=other.relay.test.:7400", "--seed=127.0.0.2:7400").start()
until(seed.is_ready)
seeded = Node("seeded", "--seed=SEED.relay.test.:7400").start()
pinned = Node("pinned", "--peer=seed.relay.test.:7400", "--no-discovery").start()
is_linked = until(lambda: seeded.status()["peers"]["outbound"] == 2 and pinned.is_ready(), 20)
say(f"linked: {is_linked}; looked up: {set(asked)}")
sys.exit(0 if is_linked and set(asked) == set(NAMES) else 1)
