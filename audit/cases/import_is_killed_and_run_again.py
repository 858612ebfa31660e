"""T77: an import that is killed at random points, at either end, and run again holds everything, parents first.

The node is killed once more the moment that the command has exited with 0. A further run sends nothing.
"""

import random
import time

from harness import Node, need, say
from importing import chains, contents, holds_just, run_import, start_import, stopped_node_with

payments = chains(120_000, 200)
source = stopped_node_with(payments)
before = contents(source.folder)
node = Node("node").start()

kills = 0
for point in sorted(random.sample(range(len(payments) * 3 // 4), 6)):
    command = start_import(source.folder, node)
    while command.poll() is None and node.status()["transactions"] < point:
        time.sleep(0.002)
    if kills % 2:
        command.kill()
    else:
        node.kill()
        node.start()
    kills += command.wait() != 0
    say(f"stopped near {point}: the command exits with {command.returncode}")
    if command.returncode == 0 and not holds_just(node, payments):
        raise SystemExit(1)
need(kills >= 2, "the import ended before it could be killed")

status, _ = run_import(source.folder, node)
node.kill()
is_whole = status == 0 and holds_just(node.start(), payments)
status, output = run_import(source.folder, node)
sends_nothing = status == 0 and "Imported: 0. There already: 120,000." in output
raise SystemExit(0 if is_whole and sends_nothing and contents(source.folder) == before else 1)
