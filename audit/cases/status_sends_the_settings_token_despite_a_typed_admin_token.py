"""T303: `status --api OTHER --admin-token-file FILE` sends the local node's API token to the other node, and fails.

That is T303 the other way round. `peers` works with the same flags. In the control no settings are exported.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, say

for name in ("local", "api", "admin"):
    (ROOT / name).write_text(f"token-of-{name}-0123456789")
(ROOT / "settings").write_text('api-token-file = "local"\n')
other = Node("other", "--api-token-file", ROOT / "api", "--admin-token-file", ROOT / "admin").start()
environment = {**os.environ, **({} if CONTROL else {"TIDEWIRE_CONFIG": f"{ROOT}/settings"})}
command = [BINARY, "status", "--api", other.api, f"--admin-token-file={ROOT}/admin"]
done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
say(f"status {done.returncode}:", done.stderr.strip())
sys.exit(int(done.returncode != 0))
