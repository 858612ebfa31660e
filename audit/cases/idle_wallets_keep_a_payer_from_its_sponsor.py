"""H1460. 2,060 wallets keep a connection to a sponsor open, and use it every 4 s. The sponsor is nearly idle.

It accepts no further connection and closes no idle one, so `pay` fails after its 30 s. Log and metrics show nothing.
In the control there are 2,000.
"""

import contextlib
import socket
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say
from sponsoring import OWNER, TOKEN, Sponsor, tidewire


def keep_alive(sponsor: Sponsor, count: int) -> None:
    """So many wallets, each with one connection that it uses every 4 s."""
    wallets = []
    for _ in range(count):
        wallets.append(socket.create_connection(sponsor.address.split(":"), 10))
        time.sleep(0.0005)
    for _ in range(20):
        for wallet in wallets:
            with contextlib.suppress(OSError):
                wallet.send(b"GET /v1/sponsor HTTP/1.1\r\nHost: sponsor\r\n\r\n")
        is_in_use.set()
        time.sleep(4)


def pay(sponsor: Sponsor, api: str, *more: str) -> list[str]:
    """The command line of `tidewire pay`."""
    who = ["--payer-key", ROOT / "payer.key", "--owner", OWNER, "--sponsor-token-file", ROOT / "token"]
    return [str(it) for it in [BINARY, "pay", *who, "--sponsor", sponsor.address, "--api", api, *more]]


tidewire("key", "new", ROOT / "payer.key")
(ROOT / "token").write_text(TOKEN)
node, is_in_use = Node("node", "--owner", OWNER).start(), threading.Event()
sponsor = Sponsor("bank").start(node.api)
threading.Thread(target=keep_alive, args=[sponsor, 2000 if CONTROL else 2060], daemon=True).start()
need(is_in_use.wait(20), "the wallets could not connect")
done = subprocess.run(pay(sponsor, node.api), input="1: rent", capture_output=True, text=True, timeout=90, check=False)
say(
    f"pay: status {done.returncode}; {done.stderr.strip()!r}; the sponsor's last line: {sponsor.log.read_text().splitlines()[-1]}"
)
sys.exit(0 if done.returncode == 0 else 1)
