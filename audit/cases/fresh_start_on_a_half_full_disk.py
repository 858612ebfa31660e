"""W330: "Starting afresh", word for word, on a disk that the pool fills to 60%, as the runbook's sizing has it (24 GB of 40).
The old pool is set aside on the same disk, so the new one cannot take it. The node stays `busy`, and a lone one denies accepted payments.

In the control the disk is twice as large. With --peer the node has a seed.
"""

import atexit
import pathlib
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, isolate, make, need, run, say, until

isolate()
seed = Node("seed", listens=True).start() if "--peer" in sys.argv else None
node = Node("node")
node.folder.mkdir()
run(f"mount -t tmpfs -o size={80 if CONTROL else 40}m tmpfs {node.folder}")
atexit.register(run, f"umount -l {node.folder}")
settings = ROOT / "tidewire.toml"
settings.write_text(
    f'data-dir = "{node.folder}"\napi = "{node.api}"\nmax-pool-size = "32MiB"\n' + (f'seed = ["{seed.address}"]\n' if seed else "")
)
SHELL: str = f"""
export PATH={pathlib.Path(BINARY).parent}:$PATH TIDEWIRE_CONFIG={settings}
systemctl() {{
    case $1 in
        start) tidewire node >/dev/null 2>>log & echo $! >pid ;;
        stop) kill $(cat pid); while grep -qsv ') Z ' /proc/$(cat pid)/stat; do sleep 0.05; done ;;
    esac
}}
"""


def shell(script: str) -> int:
    return subprocess.run(["sh", "-c", SHELL + script], cwd=ROOT, check=False).returncode


shell("systemctl start")
atexit.register(shell, "systemctl stop")
need(until(node.is_ready))
payments = node.accept([make() for _ in range(51_000)])
page: str = (pathlib.Path(__file__).parents[2] / "docs/runbook.md").read_text()
steps: str = page.split("## Starting afresh")[1].split("```sh\n")[1].split("```")[0]
status: int = shell(steps.replace("/var/lib/tidewire", str(node.folder)))
time.sleep(10)
answers = node.get(payments[-1]), node.submit(make())
say(f"status {status}; GET of an accepted payment, and a new one: {answers}; digest: {node.ask('/v1/digest')}; {node.ask('/readyz')}")
sys.exit(int(answers != (200, "accepted")))
