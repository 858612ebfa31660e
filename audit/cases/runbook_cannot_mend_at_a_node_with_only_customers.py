"""T282: At a node with customers and an admin token, the last line of the runbook's "Damage" gets 401, so the
damage is not met. `status` and `peers` use the admin token there, and `watch` does not.

In the control the node has an API token too.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import BINARY, CONTROL, ROOT, Node

node = Node("node")
(ROOT / "admin").write_text("a" * 32)
(ROOT / "token").write_text("t" * 32)
(ROOT / "customers").write_text(f'[acme]\ntoken = "{"c" * 32}"\n')
lines = [f'api = "{node.api}"', 'admin-token-file = "admin"', 'customers-file = "customers"']
(settings := ROOT / "tidewire.toml").write_text("\n".join(lines + ['api-token-file = "token"'] * CONTROL))
node.start("--config", settings)
page: str = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
script: str = page.split("## Damage")[1].split("systemctl start tidewire\n")[1].split("```")[0]
environment = {**os.environ, "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}", "TIDEWIRE_CONFIG": str(settings)}
sys.exit(int(subprocess.run(["bash", "-c", script], env=environment, check=False).returncode != 0))
