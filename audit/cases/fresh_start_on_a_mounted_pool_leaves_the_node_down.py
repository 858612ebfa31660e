"""T283: Starting afresh, word for word, where `pool` is a volume of its own. Both checks pass, the node is stopped, `mv`
fails, and the node stays down.

In the control `pool` is a plain folder.
"""

import atexit
import pathlib
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, isolate, make, need, run, say, until

isolate()
node = Node("node")
if not CONTROL:
    node.pool.mkdir(parents=True)
    run(f"mount -t tmpfs -o size=16m tmpfs {node.pool}")
    atexit.register(run, f"umount -l {node.pool}")
settings = ROOT / "tidewire.toml"
settings.write_text(f'data-dir = "{node.folder}"\napi = "{node.api}"\nmax-clock-error = "2s"\n')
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
node.pay(payment := make())
page: str = pathlib.Path("docs/runbook.md").read_text()
steps: str = page.split("## Starting afresh")[1].split("```sh\n")[1].split("```")[0]
shell(steps.replace("/var/lib/tidewire", str(node.folder)))
say("a GET gives", answer := node.get(payment))
sys.exit(int(answer != 200))
