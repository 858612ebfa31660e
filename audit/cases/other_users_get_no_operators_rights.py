"""H510: the control socket gives the admin token and reloads to the node's user and root, and to nobody else.

That holds in a user namespace too, as under the unit's PrivateUsers=, where all other users look alike. It must run as root.
"""

import os
import shutil
import subprocess
import sys

from harness import BINARY, ROOT, Node, need, say

need(os.geteuid() == 0, "only root can be several users")
ROOT.chmod(0o777)
PROGRAM, OWNER, STRANGER, NOBODY = shutil.copy(BINARY, ROOT / "tidewire"), 61_001, 61_002, 65_534


def program_as(user: int, within: str = "") -> str:
    script = ROOT / f"as-{user}-{len(within)}"
    script.write_text(f'#!/bin/sh\nexec setpriv --reuid={user} --regid={user} --clear-groups {within} {PROGRAM} "$@"\n')
    script.chmod(0o755)
    return str(script)


def statuses(node: Node, user: int) -> list[int]:
    commands = (["peers", "bans"], ["reload"])
    return [subprocess.run([program_as(user), *it, "--api", node.api], timeout=60, check=False).returncode for it in commands]


verdicts = []
for owner in (OWNER, NOBODY):
    node = Node("node", program=program_as(owner)).start()
    verdicts.append([statuses(node, user) for user in (owner, 0, STRANGER)] == [[0, 0], [0, 0], [1, 1]])
node = Node("node", program=program_as(OWNER, "unshare --map-current-user")).start()
verdicts.append([statuses(node, user) for user in (OWNER, STRANGER)] == [[0, 0], [1, 1]])
node = Node("node", program=program_as(NOBODY, "unshare --map-current-user")).start()
verdicts.append(statuses(node, STRANGER) == [1, 1])
say(verdicts)
sys.exit(not all(verdicts))
