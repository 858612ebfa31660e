"""W1266: `tidewire get` ends at the first void payment that the node lacks. It gives none of the held ones behind it, and names no ID.

It goes on after one that is merely not held. With --control nothing is revoked.
"""

import hashlib
import subprocess
import sys

import sponsoring
from harness import BINARY, CONTROL, Node, say

node = Node("node", "--owner", sponsoring.OWNER).start()
leaked, sound = (sponsoring.Sponsor(it).start(node.api) for it in ("leaked", "sound"))
unsent, held = leaked.one_payment(), node.pay(sound.one_payment())
digest = hashlib.sha256(unsent).digest()
lacking = (unsent[1:9] + digest[:16] + unsent[-4:] + digest[20:]).hex()
if not CONTROL:
    sponsoring.tidewire("revoke", "--owner-key", sponsoring.OWNER_KEY, "--sponsor", leaked.key, "--api", node.api)
run = subprocess.run([BINARY, "get", "--api", node.api, "--json", lacking, held], capture_output=True, text=True, check=False)
say(f"the held payment was {'' if held in run.stdout else 'not '}given. `get` said {run.stderr.splitlines()[-1]!r}")
sys.exit(0 if held in run.stdout else 1)
