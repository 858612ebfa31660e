"""N139: Starting afresh, word for word, at a full node whose peer holds more. The backlog races the import for the new
pool's room. The import fails after 30 s, and the node no longer holds payments that it has accepted.

In the control the pool has room.
"""

import atexit
import pathlib
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say, until
from importing import listing

peer, node = Node("peer", listens=True).start(), Node("node")
size: str = "1GiB" if CONTROL else "64MiB"
settings = ROOT / "tidewire.toml"
values = {"data-dir": node.folder, "api": node.api, "seed": peer.address, "max-pool-size": size}
settings.write_text("".join(f'{key} = "{it}"\n' for key, it in values.items()))
SHELL: str = f"""
export PATH={pathlib.Path(BINARY).resolve().parent}:$PATH TIDEWIRE_CONFIG={settings}
systemctl() {{
    case $1 in
        start) tidewire node >/dev/null 2>>log & echo $! >pid ;;
        stop) kill $(cat pid); while grep -qsv ') Z ' /proc/$(cat pid)/stat; do sleep 0.05; done ;;
    esac
}}
"""


def shell(script: str) -> None:
    subprocess.run(["sh", "-c", SHELL + script], cwd=ROOT, check=False)


shell("systemctl start")
atexit.register(shell, "systemctl stop")
need(until(node.is_ready))
own = [it for _ in range(100) for it in node.accept([make() for _ in range(1000)])]
for _ in range(60):
    peer.accept([make(size=50_000) for _ in range(50)])
time.sleep(3)
page: str = pathlib.Path("docs/runbook.md").read_text()
steps: str = page.split("## Starting afresh")[1].split("```sh\n")[1].split("```")[0]
shell(steps.replace("/var/lib/tidewire", str(node.folder)))
lacking: int = len(set(map(id_of, own)) - set(listing(node)))
say(f"it lacks {lacking} payments that it has accepted; a GET of the last gives {node.get(own[-1])}")
sys.exit(int(lacking > 0))
