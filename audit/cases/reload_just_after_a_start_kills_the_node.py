"""H111: SIGHUP as soon as the unit counts as started, as from `systemctl restart tidewire && systemctl reload tidewire`, ends the node.

That is at once, or with `Type=notify` once the node has said so. In the control the signal comes once the API answers.
"""

import signal
import socket
import sys
import time
from pathlib import Path

from harness import CONTROL, ROOT, Node, need, say

settings = ROOT / "tidewire.toml"
settings.write_text("seed = []\n")
deaths = []
does_unit_wait = "\nType=notify\n" in (Path(__file__).parents[2] / "deploy/tidewire.service").read_text()
manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
manager.bind(str(ROOT / "notify"))
manager.settimeout(60)
for delay_ms in (0, 1, 2, 3, 5, 8, 12, 20, 50):
    node = Node("node", "--config", settings)
    node.environment["NOTIFY_SOCKET"] = str(ROOT / "notify")
    node.start() if CONTROL else node.launch()
    if does_unit_wait:
        need(manager.recv(64).startswith(b"READY=1"))
    time.sleep(delay_ms / 1000)
    node.process.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    if node.process.poll() is not None:
        deaths.append((delay_ms, node.process.returncode, node.log.read_text()))
    node.kill()
say("deaths, as milliseconds, status and log:", deaths)
sys.exit(1 if deaths else 0)
