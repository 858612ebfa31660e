"""W1215: A node's only peer has a full disk. What the node accepts crosses that peer, and reaches the node beyond it within seconds.
Much or all of it becomes dead letters all the same, with a critical alert, and the runbook has the operator hand it back to be paid again.

In the control the disk has room.
"""

import atexit
import json
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, id_of, isolate, make, need, run, say, until

FLAGS = ["--ttl", "30s", "--max-clock-error", "2s", "--no-discovery"]
isolate()
middle = Node("middle", *FLAGS, listens=True)
middle.folder.mkdir()
run(f"mount -t tmpfs -o size=16m none {middle.folder}")
atexit.register(run, f"umount --lazy {middle.folder}")
node, beyond = Node("node", *FLAGS, middle.start()).start(), Node("beyond", *FLAGS, middle).start()
need(until(lambda: node.is_ready() and beyond.is_ready()))


def wait(seconds: float) -> None:
    """Whatever room the peer makes is taken at once."""
    ends_at = time.time() + seconds
    while time.time() < ends_at:
        if not CONTROL:
            subprocess.run(f"cat /dev/zero >> {middle.folder}/ballast", shell=True, capture_output=True, check=False)
        time.sleep(0.05)


wait(0.1)
need(CONTROL or until(lambda: "busy" in middle.batch([make() for _ in range(20)]), 20), "the disk is not full")
ids: set[str] = set()
for _ in range(50):
    ids.update(map(id_of, node.accepted([make(), make()])))
    wait(0.1)
wait(8)
listed = {json.loads(it).get("id") for it in beyond.ask("/v1/admissions?follow=false&partial=true")[1].splitlines() if it}
need(ids and ids <= listed, "they were not delivered")
wait(30)
letters = set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
say(f"of {len(ids)} that the node beyond has had for over 15 s, {len(letters & ids)} are dead letters")
sys.exit(int(bool(letters & ids)))
