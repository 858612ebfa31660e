"""W195: Damage to the pool's `format` is found and mended, but not counted, so `TidewireDamage` does not fire.

One bit of `format` is flipped under a running node. With --control it is a bit of a record, which is then read.
"""

import re

from harness import *

node = Node("node").start()
paid = node.accept([make() for _ in range(10)])
node.stop()
node.start()
if CONTROL:
    node.damage(paid[5])
    node.get(paid[5])
else:
    with open(node.pool / "format", "r+b") as file:
        os.pwrite(file.fileno(), bytes([file.read()[30] ^ 1]), 30)
need(until(lambda: "ERROR" in node.log.read_text(), 15), "the damage was not found")
time.sleep(6)
counted = float(re.search(r"^tidewire_pool_damage_total (\S+)", node.ask("/metrics")[1].decode(), re.MULTILINE)[1])
say(next(it[28:] for it in node.log.read_text().splitlines() if "ERROR" in it))
say(f"tidewire_pool_damage_total is {counted:.0f}, and damage_found {node.status()['damage_found']}")
sys.exit(0 if counted else 1)
