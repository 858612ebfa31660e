"""W1860. What a relay has synced for a peer can lie beyond the watermark that a loss of power leaves. Its pledge must show the loss.

A gateway's payments are struck off its pledge on the relay's word, and the gateway is retired. Ten seconds later the relay loses
power, and one bit of one of those records is flipped. It must report the damage, and not deny that payment. Its other peer was down.

With --control it is only killed. With --ok it has accepted one payment itself, earlier in its run, and so syncs its pledge.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import CONTROL, ROOT, Node, isolate, make, need, reboot_machine, say, until

isolate()
library, synced = ROOT / "synced_pledge.so", ROOT / "synced"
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
time.sleep(3)

payments = gateway.accept([make() for _ in range(100)])
time.sleep(3)
need(gateway.stop() == 0)
time.sleep(10)
relay.process.send_signal(signal.SIGSTOP)
relay.kill()
if not CONTROL:
    (relay.folder / "state.pool-end").write_bytes((synced / "state.pool-end").read_bytes())
    (relay.pool / "synced").write_bytes((synced / "synced").read_bytes())
    reboot_machine()
relay.damage(payments[50])

relay.start()
other.start()
until(lambda: relay.get(payments[50]) == 404, 45, 0.5)
warnings = [it for it in relay.log.read_text().splitlines() if " INFO " not in it]
say("GET:", answer := relay.get(payments[50]), "; held:", relay.status()["transactions"], "; warnings:", warnings)
sys.exit(int(answer == 404))
