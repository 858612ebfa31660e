"""L9: `adopt` with a longer `ttl` keeps children whose parents are deleted, but no longer count as expired.

No node that lacks such a child can ever admit it, nor any new payment that descends from it, until the parent has
expired a second time. A node that is started afresh, as the runbook says, so loses them.  With --control the `ttl`
stays as it is, and only the network's name changes.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, say, until

Node.timeout_s = 15

OLD = ["--ttl", "20s", "--max-clock-error", "2s"]
NEW = ["--network", "other", *OLD] if CONTROL else ["--ttl", "10m", "--max-clock-error", "2s"]
one, two = Node("one"), Node("two")
start_one = lambda settings: one.start("--listen", one.address, "--seed", two.address, *settings)
start_two = lambda settings: two.start("--listen", two.address, "--seed", one.address, *settings)
start_one(OLD), start_two(OLD)
assert until(lambda: one.is_ready() and two.is_ready(), 20)

parent = one.pay(make(payload=b"the parent, which expires"))
time.sleep(19)
child = one.pay(make([parent], payload=b"its child"))
on_disk = lambda node: any(b"which expires" in file.read_bytes() for file in node.folder.glob("pool/*.segment"))
assert until(lambda: two.holds(child), 5)
time.sleep(5)
assert until(lambda: not on_disk(one) and not on_disk(two), 8)
one.stop(), two.stop()
for node in [one, two]:
    adopt = subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *NEW], capture_output=True, text=True)
    say(f"adopt: status {adopt.returncode}: {' '.join((adopt.stdout + adopt.stderr).split())}".replace(str(ROOT), ""))
    if adopt.returncode:
        sys.exit(0)  # To refuse is sound.

start_one(NEW), start_two(NEW)
assert until(lambda: one.is_ready() and two.is_ready(), 20)
assert two.stop() == 0
say("the second node's last words:", two.log.read_text().splitlines()[-2].split(" ", 1)[1])
shutil.rmtree(two.pool)
start_two(NEW)
grandchild = one.pay(make([child], payload=b"a new payment"))
say("the second node was started afresh, and the first has accepted a new payment that spends the child")
is_sound = until(lambda: two.holds(grandchild), 60)
for name, id in [("the child", child), ("the new payment", grandchild)]:
    say(
        f"{name}: first node {one.ask(f'/v1/transactions/{id}')[0]}, second node {two.ask(f'/v1/transactions/{id}')[0]}"
    )
say("the second node: /readyz", two.ask("/readyz")[0], "; listing", two.ask("/v1/admissions?follow=false")[0])
sys.exit(0 if is_sound else 1)
