"""L1252: The operator runs the runbook's `dead-letters --json --remove >returned` beside a running node. It deletes the only copy
of the letters, and never syncs `returned`. The node then syncs its folder, as it does for the next letter, so the deletion is on the disk.
The power fails: `returned` keeps what had been synced, which is nothing, and the letters are nowhere.

In the control the operator leaves out `--remove`.
"""

import json
import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, id_of, make, need, say, until

FLAGS = ["--ttl", "10s", "--max-clock-error", "2s", "--no-discovery"]
syncs = ROOT / "syncs"
watched = {**os.environ, "LD_PRELOAD": compile_library("synced_sizes"), "SYNCED_SIZES": str(syncs)}
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer)
node.environment = watched
need(until(node.start().is_ready))
peer.stop()
ids = set(map(id_of, node.accept([make() for _ in range(20)])))
time.sleep(4)
node.pay(make())

letters = lambda: set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
need(until(lambda: ids <= letters(), 30, 0.1))
syncs.write_text("")
with open(returned := ROOT / "returned", "w") as output:
    command = [BINARY, "dead-letters", "--data-dir", node.folder, "--json", *([] if CONTROL else ["--remove"])]
    need(subprocess.run(command, stdout=output, env=watched, check=False).returncode == 0)
need(all(it in returned.read_text() for it in ids))

synced = lambda path: [int(size) for inode, size in map(str.split, syncs.read_text().splitlines()) if int(inode) == path.stat().st_ino]
need(until(lambda: synced(node.folder), 15), "the node has not synced its folder")
node.kill()
os.truncate(returned, max(synced(returned), default=0))
kept = letters() | {json.loads(it)["id"] for it in returned.read_text().splitlines()}
say(f"`returned` has {returned.stat().st_size} bytes, and {len(ids - kept)} of 20 letters are nowhere")
sys.exit(int(bool(ids - kept)))
