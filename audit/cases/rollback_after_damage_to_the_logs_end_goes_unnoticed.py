"""W2030. A relay's pool is copied. A peer then brings 100 more payments, and is retired. The relay is stopped cleanly, and the last of them
is damaged. It starts, logs that, and denies nothing. The operator stops it, and puts the copy in the pool's place.
That rollback is not noticed, so no `pool-has-vanished` is made, and beside a new peer all 100 get 404.

With --control the damage takes the last but one.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, id_of, make, need, say, until
from thin_line import states_of

node = Node("node", "--no-discovery", listens=True).start()
source = Node("source", "--no-discovery", node).start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, source))))
source.pay(make())
time.sleep(3)
need(node.stop() == 0)
shutil.copytree(node.pool, ROOT / "copy")
node.start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, source)), 60))
payments = source.accept([make() for _ in range(99)])
time.sleep(1)
source.pay(last := make())
time.sleep(4)
need(source.stop() == 0 and node.stop() == 0)

node.damage(payments[-1] if CONTROL else last)
node.start()
time.sleep(3)
need(node.status()["damage_found"] > 0 and node.stop() == 0)
shutil.rmtree(node.pool)
shutil.copytree(ROOT / "copy", node.pool)
node.start()
newcomer = Node("newcomer", "--no-discovery", node).start()
until(lambda: node.get(last) != 503, 50, 0.5)
states = states_of(node, [id_of(it) for it in [*payments, last]])
is_marked = (node.folder / "pool-has-vanished").exists()
say("marked:", is_marked, states, node.status()["may_lack"])
sys.exit(int("absent" in states or not is_marked))
