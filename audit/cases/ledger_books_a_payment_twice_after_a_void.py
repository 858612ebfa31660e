"""W1405: on a network with an owner, a payment's grant is revoked, and its payer pays again with the same terms, as the guide says.

`examples/ledger.py` books both, and the revocation as a third payment. In the control nothing is revoked or paid again.
"""

import os
import sqlite3
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say
from sponsoring import OWNER, OWNER_KEY, TOKEN, Sponsor, tidewire


def book(*flags: str) -> "tuple[subprocess.CompletedProcess[str], list[tuple[bytes]]]":
    environment = {**os.environ, "TIDEWIRE_API": node.api}
    command: list[str | os.PathLike[str]] = [sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow", *flags]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=False)
    return done, sqlite3.connect(ROOT / "books").execute("SELECT payload FROM payments").fetchall()


def pay(sponsor: Sponsor, api: str, *more: str) -> list[str]:
    """The command line of `tidewire pay`."""
    who = ["--payer-key", ROOT / "payer.key", "--owner", OWNER, "--sponsor-token-file", ROOT / "token"]
    return [str(it) for it in [BINARY, "pay", *who, "--sponsor", sponsor.address, "--api", api, *more]]


tidewire("key", "new", ROOT / "payer.key")
(ROOT / "token").write_text(TOKEN)
TERMS = b"17: Alice pays Bob 5"
node = Node("node", "--owner", OWNER).start()
first, second = Sponsor("first").start(node.api), Sponsor("second").start(node.api)
subprocess.run(pay(first, node.api), input=TERMS, check=True, timeout=60)
if not CONTROL:
    tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", first.key, "--api", node.api)
    subprocess.run(pay(second, node.api), input=TERMS, check=True, timeout=60)
done, rows = book()
need(done.returncode == 0, done.stderr)
say(f"the books have {len(rows)} payments, and {sum(TERMS in it for (it,) in rows)} with these terms")
sys.exit(0 if len(rows) == 1 else 1)
