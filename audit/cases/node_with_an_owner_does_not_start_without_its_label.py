"""H1273: On a network with an owner, the first start marks the new pool as adopted, though no setting has changed.
So the file `network` cannot stand in for the pool's label. Once that one empty file is lost, `verify` says "Sound", and
the node does not start.

In the control the network has no owner.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, say, until
from sponsoring import OWNER, Sponsor

node = Node("node", *([] if CONTROL else ["--owner", OWNER])).start()
node.pay(make() if CONTROL else Sponsor("bank").start(node.api).one_payment())
node.stop()
(label,) = node.pool.glob("*.label")
label.unlink()
verdict = subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True, check=False).returncode
node.launch()
has_started = until(lambda: node.ask("/healthz")[0] == 200, 5)
say("verify:", verdict, "; started:", has_started, ";", node.log.read_text().splitlines()[-1][:300])
sys.exit(int(not has_started))
