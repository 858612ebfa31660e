"""N128: `submit --until-relayed` stays with a cut-off node that holds it to a limit, and never tries its other node, which is catching up but relays.

In the control only that other node is named.
"""

import contextlib
import socket
import subprocess
import sys
import time

from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, Proxy, make, need, say, until

is_cut = False
flags = ["--no-discovery", "--customers-file", customers_file(payer="transactions-per-second = 50")]
hub = Node("hub", "--no-discovery", listens=True).start()
line = Proxy(lambda: None if is_cut else hub.address)
cut_off = Node("cut-off", line, *flags).start()
need(until(cut_off.is_ready))
is_cut = True
line.close()
hub.accept([make() for _ in range(60_000)])


class ThinLine(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        """1 Mbit/s."""
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                sink.sendall(data)
                time.sleep(len(data) / 125_000)
        self.close([source, sink])


other = Node("other", ThinLine(lambda: hub.address), *flags).start()
time.sleep(4)
(ROOT / "token").write_text(token("payer"))
apis = [other.api] if CONTROL else [cut_off.api, other.api]
words = ["--api", ",".join(apis), "--api-token-file", str(ROOT / "token"), "--until-relayed", "--patience", "30s"]
(ROOT / "payroll").write_text("".join(f"salary {number}\n" for number in range(400)))
command = subprocess.run(
    [BINARY, "submit", *words, "-f", "lines", ROOT / "payroll"], capture_output=True, text=True, check=False
)
need(not other.is_ready(), "the other node has caught up too soon")
say(
    "status",
    command.returncode,
    "with",
    sum(it != "-" for it in command.stdout.split()),
    "of 400 paid;",
    command.stderr[-250:],
)
sys.exit(1 if command.returncode else 0)
