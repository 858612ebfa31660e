"""T212: A node has customers and an admin token. `tidewire status`, given its settings, gets 401, so an upgrade's wait never ends.

In the control it has an API token too.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, until

settings = ROOT / "tidewire.toml"
node = Node("node", "--config", settings)
for name in ("admin", "token"):
    (ROOT / name).write_text(os.urandom(32).hex())
(ROOT / "customers").write_text(f'[acme]\ntoken = "{os.urandom(32).hex()}"\n')
own_token = 'api-token-file = "token"\n' if CONTROL else ""
settings.write_text(f'api = "{node.api}"\ncustomers-file = "customers"\nadmin-token-file = "admin"\n{own_token}')
need(until(node.start().is_ready))
sys.exit(1 if subprocess.run([BINARY, "status", "--config", settings], check=False).returncode else 0)
