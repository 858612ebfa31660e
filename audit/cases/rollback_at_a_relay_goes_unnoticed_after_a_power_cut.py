"""W1860: a node that had given no OK in its run synced its pledge only once, and lost its witness with the power.

A gateway's payments get `relayed` from a relay, and the gateway is retired. Ten seconds later the relay loses power, and comes back
with a copy of its pool from before those payments. It must mark its pool as vanished, and deny none of them. Its other peer was down.

With --control it is only killed. With --ok it has accepted one payment itself, earlier in its run.
"""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import CONTROL, ROOT, Node, framed, isolate, make, need, reboot_machine, say, until

isolate()
library, synced, snapshot = ROOT / "synced_pledge.so", ROOT / "synced", ROOT / "snapshot"
subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("synced_pledge.c")], check=True)
synced.mkdir()
relay = Node("relay", "--no-discovery", listens=True)
relay.environment.update(LD_PRELOAD=str(library), SYNCED=str(synced))
relay.start()
gateway, other = (Node(name, "--no-discovery", relay).start() for name in ("gateway", "other"))
need(until(lambda: all(it.get(make()) == 404 for it in (relay, gateway, other))))
first = (relay if "--ok" in sys.argv else gateway).pay(make())
need(until(lambda: other.get(first) == 200))
time.sleep(3)
need(other.stop() == 0)
shutil.copytree(relay.pool, snapshot)

payments = [make() for _ in range(100)]
need(all(it.get("relayed") for it in gateway.json("/v1/batches?until=relayed", framed(payments))["results"]))
need(gateway.stop() == 0)
time.sleep(10)
relay.process.send_signal(signal.SIGSTOP)
relay.kill()
if not CONTROL:
    (relay.folder / "state.pool-end").write_bytes((synced / "state.pool-end").read_bytes())
    reboot_machine()
shutil.rmtree(relay.pool)
shutil.copytree(snapshot, relay.pool)

relay.start()
other.start()
until(lambda: relay.get(payments[0]) == 404, 45, 0.5)
answers, is_marked = [it.get(payments[0]) for it in (relay, other)], (relay.folder / "pool-has-vanished").exists()
say("marked:", is_marked, "; GET at the relay and at its peer:", answers, "; partial:", relay.status()["partial"])
sys.exit(int(not is_marked or 404 in answers))
