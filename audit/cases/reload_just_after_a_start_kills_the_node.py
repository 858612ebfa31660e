"""H111: SIGHUP as soon as the program runs, as from `systemctl restart tidewire && systemctl reload tidewire`, ends the node.

In the control the signal comes once the API answers.
"""

import signal
import sys
import time

from harness import CONTROL, ROOT, Node, say

settings = ROOT / "tidewire.toml"
settings.write_text("seed = []\n")
deaths = []
for delay_ms in (0, 1, 2, 3, 5, 8, 12, 20, 50):
    node = Node("node", "--config", settings)
    node.start() if CONTROL else node.launch()
    time.sleep(delay_ms / 1000)
    node.process.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    if node.process.poll() is not None:
        deaths.append((delay_ms, node.process.returncode, node.log.read_text()))
    node.kill()
say("deaths, as milliseconds, status and log:", deaths)
sys.exit(1 if deaths else 0)
