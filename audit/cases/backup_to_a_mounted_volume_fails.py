"""L97: The runbook's backup, word for word, with `backup` naming a mounted volume, a link to one, and a folder that has other files.

In the control it names a new path on the volume. RUNBOOK may name another release's page.
"""

import atexit
import os
import pathlib
import subprocess
import sys

from harness import CONTROL, ROOT, Node, isolate, make, run, say

isolate()
node = Node("node").start()
node.accept([make() for _ in range(100)])
node.stop()
page: str = pathlib.Path(os.environ.get("RUNBOOK", "docs/runbook.md")).read_text()
steps: str = page.split("with its path in `backup`")[1].split("```sh\n")[1].split("```")[0]
script: str = "systemctl() { :; }\n" + steps.replace("/var/lib/tidewire", str(node.folder))
is_broken: bool = False
for kind in ("volume", "link", "folder"):
    volume = ROOT / kind / "volume"
    volume.mkdir(parents=True)
    if kind != "folder":
        run(f"mount -t tmpfs -o size=16m tmpfs {volume}")
        atexit.register(run, f"umount -l {volume}")
    (volume / "other").write_text("another program's backup")
    backup = volume
    if kind == "link":
        (backup := volume.with_name("link")).symlink_to(volume)
    environment = {**os.environ, "backup": str(backup / "new" if CONTROL else backup)}
    status = subprocess.run(["sh", "-c", script], env=environment, check=False).returncode
    is_there, is_other_there = any(volume.rglob("*.segment")), (volume / "other").exists()
    beside = sorted(it.name for it in volume.parent.iterdir())
    say(f"{kind}: status {status}; backup there: {is_there}; other file in place: {is_other_there}; {beside}")
    is_broken |= bool(status) or not is_there or not is_other_there
sys.exit(int(is_broken))
