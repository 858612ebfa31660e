"""W348: Starting afresh, word for word, at a network of one. From its start until the import has come to a payment, the
node is ready, and gives 404, `absent` and a short digest for what it has accepted. Its `network` file names the pool
that was set aside, so it knows better.

In the control the node is only restarted.
"""

import atexit
import collections
import pathlib
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn, until

node = Node("node")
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
payments = [it for _ in range(50) for it in node.accept([make() for _ in range(1000)])]
page: str = pathlib.Path("docs/runbook.md").read_text()
steps: str = page.split("## Starting afresh")[1].split("```sh\n")[1].split("```")[0]
steps = "systemctl stop; systemctl start; sleep 1" if CONTROL else steps.replace("/var/lib/tidewire", str(node.folder))
operator = spawn("sh", "-c", f"{SHELL}sleep 3\n{steps}", cwd=ROOT)
answers: collections.Counter = collections.Counter()
while operator.poll() is None:
    answers[node.ask("/readyz")[0], node.get(payments[-1]), node.submit(payments[-2])] += 1
say(f"status {operator.returncode}; /readyz, GET of an accepted payment, and a repeat: {dict(answers)}")
sys.exit(int(any(404 in it or "clock" in it for it in answers)))
