"""H2: SIGHUP with a stray comma in `api-allow-origin` ends the process at once, with status 2 and no hand-over.

A reload is to log what is wrong and keep the old settings, as it does for the control. It fails if the node is gone.
"""

import signal
import sys
import time

from harness import ROOT, Node

settings, failed = ROOT / "tidewire.toml", False
for value in ["wallet.example", "https://wallet.example,", "https://wallet.example,shop.example"]:
    settings.write_text("")
    node = Node("node", "--config", settings).start()
    settings.write_text(f'api-allow-origin = "{value}"\n')
    node.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    print(f"{value}: the node's exit code is {node.process.poll()}")
    failed |= node.process.poll() is not None
sys.exit(failed)
