"""H2: A bad setting ends a running node at SIGHUP, with status 2 and no hand-over.

docs/operating.md: "If anything is wrong with the settings, it logs why and keeps all the old ones." The file's check
sees a list's item whole. Clap then splits it at commas, fails, and calls `exit`.
"""

import signal
import sys
import time

from harness import ROOT, Node, say

Node.timeout_s = 15

settings = ROOT / "tidewire.toml"
settings.write_text('api-allow-origin = ["https://wallet.example"]\n')
node = Node("node").start("--config", settings)
for name, value in [("control", "wallet.example"), ("a stray comma", "https://wallet.example,")]:
    settings.write_text(f'api-allow-origin = ["{value}"]\n')
    node.process.send_signal(signal.SIGHUP)
    time.sleep(2)
    say(f"{name}: exit status {node.process.poll()}, /healthz {node.ask('/healthz')[0]}")
sys.exit(0 if node.process.poll() is None else 1)
