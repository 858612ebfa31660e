"""W110: SIGHUP never looks at `rule-file`, so it applies settings with which the node cannot start again.

The file of settings gains a new token, and a `rule-file` that does not exist. A start refuses that, so the reload must keep the old token.
The control makes another mistake, a `max-pool-size` that is too small.
"""

import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say

settings, old, new = ROOT / "tidewire.toml", ROOT / "old", ROOT / "new"
old.write_text("a" * 32)
new.write_text("b" * 32)
settings.write_text('api-token-file = "old"\n')
node = Node("node", "--config", settings).start()
settings.write_text('api-token-file = "new"\n' + ('max-pool-size = "1kB"\n' if CONTROL else 'rule-file = "missing"\n'))
node.process.send_signal(signal.SIGHUP)
time.sleep(1)
is_kept = subprocess.run([BINARY, "status", "--api", node.api, "--api-token-file", old], capture_output=True).returncode == 0
node.stop()
node.launch()
need(node.process.wait(10) == 1, "a start takes those settings")
say(f"the old settings are kept: {is_kept}; the start says: {node.log.read_text().splitlines()[-1]}")
sys.exit(0 if is_kept else 1)
