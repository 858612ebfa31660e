"""L88: OP12, OP9: a folder is never used under other network settings by mistake, and retiring loses nothing.

A node of `kestrel-test` is retired into a node of `kestrel`, as happens where `--api` is left out and both run on one machine. The pool's
label names its network. The import must refuse, and send nothing. With --control both are of one network, and it must succeed.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, NODES, Node, make, need, say, until

seed = Node("seed", listens=True).start()
target = Node("target", seed).start()
source = Node("source", "--network", "kestrel" if CONTROL else "kestrel-test").start()
need(until(lambda: all(it.is_ready() for it in NODES)))
payments = source.accept([make() for _ in range(500)])
source.stop()

command = [BINARY, "import", source.folder, "--api", target.api]
outcome = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=100, check=False)
say(f"import exits with {outcome.returncode}: {outcome.stdout.strip()}")
until(lambda: seed.status()["transactions"] == len(payments), 20, 0.2)
spread = seed.status()["transactions"]
if CONTROL:
    need(outcome.returncode == 0 and spread == len(payments), "the control's import failed")
print(f"payments of another network that spread through `kestrel`: {0 if CONTROL else spread}")
sys.exit(1 if not CONTROL and (spread or outcome.returncode == 0) else 0)
