"""L95: A volume has a second pool, in a folder that the importing user may not read. The import exits with 0 all the same, after
which the Kubernetes procedure deletes the volume.

In the control that folder can be read, and the import refuses.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, say
from importing import chains, stopped_node_with

source, node = stopped_node_with(chains(1000)), Node("node").start()
aside = source.pool.rename(source.folder / "pool.1")
source.start().stop()
aside.chmod(0o700 if CONTROL else 0)
# In a namespace without a mapping, not even root may ignore the mode.
status = subprocess.run(["unshare", "--user", BINARY, "import", source.folder, "--api", node.api], check=False).returncode
aside.chmod(0o700)
say(f"status {status}, and the node holds {node.status()['transactions']} of 1000")
sys.exit(1 if status == 0 else 0)
