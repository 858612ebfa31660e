"""H1265: the owner's disk fills while `grant` adds to the register. That run fails, and leaves a part of a line.

With room again, every `revoke` and `grant` is refused until someone edits the register by hand. In the control the disk has room.
"""

import resource
import signal
import subprocess
import sys
from pathlib import Path

from harness import BINARY, CONTROL, Node, need, say
from sponsoring import OWNER, OWNER_KEY, Sponsor


def limit() -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size + 100, size + 100))


node, sponsor = Node("node", "--owner", OWNER).start(), Sponsor("bank")
size, owner = Path(f"{OWNER_KEY}.register").stat().st_size, ["--owner-key", str(OWNER_KEY), "--sponsor", sponsor.key]
done = subprocess.run(
    [BINARY, "grant", *owner, "--rate", "100kB"], capture_output=True, text=True, preexec_fn=None if CONTROL else limit, check=False
)
need(done.returncode == (0 if CONTROL else 1), done.stderr)
say(f"grant: status {done.returncode}; {done.stderr.strip()!r}")
done = subprocess.run([BINARY, "revoke", *owner, "--api", node.api], capture_output=True, text=True, timeout=60, check=False)
say(f"revoke, with room: status {done.returncode}; {done.stderr.strip()!r}")
sys.exit(0 if node.status()["owner"]["voids"] else 1)
