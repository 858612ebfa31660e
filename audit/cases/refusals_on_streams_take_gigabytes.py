"""H1351: One customer sends frames of one byte on 2,000 streams of submissions, a few MB in all, and reads no answer.

Each is refused by a line of its own. A node may take 256 MB and 22 kB for each client, and the kernel holds its data to
the 1 GiB of deploy/kubernetes.yaml. With --control the same frames are sent as batches.
"""

import contextlib
import resource
import socket
import sys
import time

from harness import CONTROL, ROOT, Node, framed, say

CLIENTS, TOKEN = 2000, "the-token-of-a-small-shop"
ALLOWED_MB = 256 + CLIENTS * 0.022
HEADERS = f"HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length:"
FRAMES = framed([b"x"] * 1000)


def connect() -> socket.socket:
    """With an ordinary network's packets, so that the kernel takes no more of the answers than it would there."""
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    host, port = node.api.split(":")
    client.connect((host, int(port)))
    if not CONTROL:
        client.sendall(f"POST /v1/submissions {HEADERS} 99999999999\r\n\r\n".encode())
    client.setblocking(False)
    return client


customers = ROOT / "customers.toml"
customers.write_text(f'[shop]\ntoken = "{TOKEN}"\ntransactions-per-second = 1\nbytes-per-second = "1kB"\n')
limit_data = lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
node = Node("node", "--customers-file", customers).start(preexec_fn=limit_data)
clients = [connect() for _ in range(CLIENTS)]
burst = 5 * ((f"POST /v1/batches {HEADERS} {len(FRAMES)}\r\n\r\n".encode() if CONTROL else b"") + FRAMES)
time.sleep(1)
sent, peak_mb, ends_at = 0, 0, time.time() + 10
for client in clients:
    with contextlib.suppress(OSError):
        sent += client.send(burst)
while time.time() < ends_at and node.process.poll() is None:
    with contextlib.suppress(OSError, IndexError):
        peak_mb = node.memory_mb("VmHWM")
    time.sleep(0.02)
say(f"after {sent / 1e6:.0f} MB of requests the node took {peak_mb} MB, where {ALLOWED_MB:.0f} are allowed")
if node.process.poll() is not None:
    say(f"it has died with status {node.process.poll()}:", node.log.read_text().splitlines()[-2:])
sys.exit(peak_mb > ALLOWED_MB or node.process.poll() is not None)
