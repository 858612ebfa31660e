"""T303: with TIDEWIRE_CONFIG exported, as the runbook says, `peers --api OTHER --api-token-file ITS_TOKEN` ignores the flag. It sends
this node's admin token to the other, gets 401, and advises the very flag that was given. `trace` and `import` choose likewise.

In the control the file names no admin token.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, say

(ROOT / "own-admin").write_text("a" * 32)
(ROOT / "others").write_text("b" * 32)
(ROOT / "own.toml").write_text("" if CONTROL else 'admin-token-file = "own-admin"\n')
other = Node("other", "--api-token-file", ROOT / "others").start()
words = [BINARY, "peers", "--api", other.api, "--api-token-file", str(ROOT / "others")]
environment = {**os.environ, "TIDEWIRE_CONFIG": str(ROOT / "own.toml")}
done = subprocess.run(words, env=environment, capture_output=True, text=True, check=False)
say(f"status {done.returncode}: {(done.stdout + done.stderr).strip()}")
sys.exit(int(done.returncode != 0))
