"""W19: `submit` says that a payment is invalid (status 1), and names no ID, though its first envelope was accepted.

The OK is lost, and the node then stays away until the stamp is too old. The second envelope breaks the rule on a
parent's age, which the first kept. docs/developers.md has wallets tell the user that a payment has failed on just
this answer.
"""

import socket
import subprocess
import sys
import threading
import time

from harness import BINARY, HOST, Node, make, say, until

Node.timeout_s = 15

SETTINGS = ["--ttl", "10s", "--max-clock-error", "2s"]
first, second = Node("first"), Node("second")
second.start("--listen", second.address, *SETTINGS)
first.start(*SETTINGS)  # The two are apart for now.
made = make(payload=b"the parent")
parent, _ = first.pay(made), second.pay(made)
time.sleep(8.5)
server = socket.create_server((HOST, 0))


def lose_the_ok():
    """The way to the first node. It passes requests on, loses the answer to a submission, and then refuses connections."""
    while True:
        near, far = server.accept()[0], socket.create_connection((HOST, int(first.api.split(":")[1])))
        while request := near.recv(1 << 16):
            if request.startswith(b"POST"):
                while not request.endswith(b"Ada pays Ben 10"):
                    request += near.recv(1 << 16)
                far.sendall(request)
                say("the first node answers", far.recv(1 << 16).split(b"\r\n\r\n")[-1].decode().strip())
                first.process.kill()
                time.sleep(2.5)
                return near.close(), server.close()
            far.sendall(request)
            near.sendall(far.recv(1 << 16))


threading.Thread(target=lose_the_ok, daemon=True).start()
api = f"{HOST}:{server.getsockname()[1]},{second.api}"
submit = subprocess.run(
    [BINARY, "submit", "-q", "--api", api, "--parent", parent],
    input="Ada pays Ben 10",
    capture_output=True,
    text=True,
    timeout=90,
)
say(f"submit: status {submit.returncode}, output {submit.stdout!r}, errors {submit.stderr!r}")
first.start("--seed", second.address, *SETTINGS)
listing = lambda: (
    subprocess.run(
        [BINARY, "watch", "--no-follow", "--partial", "-f", "lines", "--api", second.api],
        capture_output=True,
        text=True,
    ).stdout
)
has_spread = until(lambda: "Ada pays Ben 10" in listing(), 6)
say("a ledger at the second node is given the payment:", has_spread)
sys.exit(1 if submit.returncode == 1 and "may" not in submit.stderr else 0)
