"""T240: One of three nodes has a full disk for 35 s, at 70 tx/s, and is restarted cleanly meanwhile. Then the disk is freed. All three hold the
same payments and are ready, but none gives a digest or a whole listing any more.

In the control the node is not restarted.
"""

import atexit
import contextlib
import sys
import time

from harness import CONTROL, Node, isolate, make, need, now, run, say, until

isolate()
nodes = [Node("node", "--no-discovery", listens=True) for _ in range(3)]
full, _, gateway = nodes
full.folder.mkdir()
run(f"mount -t tmpfs -o size=16m tmpfs {full.folder}")
atexit.register(run, f"umount -l {full.folder}")
for node in nodes:
    node.flags += [it for it in nodes if it is not node]
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes)))


def pay_for(seconds: float) -> None:
    deadline = time.time() + seconds
    while time.time() < deadline:
        gateway.batch([make() for _ in range(6)])
        time.sleep(0.08)


pay_for(3)
with contextlib.suppress(OSError):
    (full.folder / "another-programs-file").write_bytes(bytes(16 << 20))
pay_for(35)
if not CONTROL:
    full.stop()
    say("debts in its `state`:", len(full.recorded_gaps()))
    full.start()
(full.folder / "another-programs-file").unlink()
pay_for(3)
need(until(lambda: all(it.is_ready() for it in nodes) and len({it.ask("/v1/digest?partial=true") for it in nodes}) == 1, 60))
is_kept: bool = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in nodes), 45, 1)
for node in nodes:
    end = f"unknown ID of 2 minutes ago: {node.get(make(created=now() - 120_000))}"
    say("digest:", node.ask("/v1/digest")[0], "listing:", node.ask("/v1/admissions?follow=false")[0], end)
sys.exit(0 if is_kept else 1)
