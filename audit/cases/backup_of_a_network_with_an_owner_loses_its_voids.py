"""L1255: A sponsor was revoked over a `ttl` ago. The node is backed up as the runbook says, loses its disk, and
is restored. The import says "Complete", but the backup has no `voids`, and the leaked key pays again. Importing the
whole folder, which has them, does no better, and says that it may be removed.

With --child the node has accepted a child of a void payment. No import can restore that: it ends with 1, and the child
gets 404. In the control the revocation is recent.
"""

import shutil
import struct
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, now, say
from sponsoring import OWNER, OWNER_KEY, Sponsor, draft, tidewire

FLAGS = ["--owner", OWNER, "--ttl", "15s", "--max-clock-error", "2s"]
node, hideout = Node("node", *FLAGS).start(), Node("hideout", *FLAGS).start()
thief, bank = Sponsor("thief").start(hideout.api), Sponsor("bank").start(node.api)
thief.one_payment(), bank.one_payment()
tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", thief.key, "--api", node.api)
time.sleep(2 if CONTROL else 27)
parent = bytes.fromhex(hideout.pay(thief.endorse([draft(now())])[0]))
parents = [parent] if "--child" in sys.argv else []
payment = node.pay(bank.endorse([struct.pack(">BQB", 2, now(), len(parents)) + b"".join(parents) + draft(0)[10:]])[0])
need(node.stop() == 0)
backup = shutil.copytree(node.pool, ROOT / "backup")
[shutil.copy2(it, backup) for it in node.folder.glob("state*")]
old_folder = node.folder.rename(ROOT / "old")
node.start()
imports = [[BINARY, "import", it, "--api", node.api] for it in (backup, old_folder)]
statuses = [subprocess.run(it, check=False).returncode for it in imports]
answers = [node.get(payment), node.submit(thief.endorse([draft(now())])[0])]
say("the imports end with", statuses, "; the bank's payment and the thief's next get", answers)
sys.exit(int(answers != [200, "void"]))
