"""H1352: One customer, limited to 1 kB a second, opens 1,000 streams of submissions, sends only pings, and reads no answer.

A node may take 256 MB and 22 kB for each client, and "if memory is short, it hangs up on a client that has not read for a
second". The kernel holds its data to the 1 GiB of deploy/kubernetes.yaml. With --control the customer reads its answers.
"""

import contextlib
import resource
import socket
import sys
import time

from harness import CONTROL, ROOT, Node, say

STREAMS, TOKEN = 1000, "the-token-of-a-small-shop"
ALLOWED_MB = 256 + STREAMS * 0.022
HEAD = f"POST /v1/submissions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n"
PINGS = bytes(1 << 16)


def open_stream() -> socket.socket:
    """With an ordinary network's packets, so that the kernel takes no more of the answers than it would there."""
    stream = socket.socket()
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    host, port = node.api.split(":")
    stream.connect((host, int(port)))
    stream.sendall(f"{HEAD}Content-Length: 99999999999\r\n\r\n".encode())
    stream.setblocking(False)
    return stream


customers = ROOT / "customers.toml"
customers.write_text(f'[shop]\ntoken = "{TOKEN}"\ntransactions-per-second = 1\nbytes-per-second = "1kB"\n')
limit_data = lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
node = Node("node", "--customers-file", customers).start(preexec_fn=limit_data)
streams, peak_mb, ends_at = [open_stream() for _ in range(STREAMS)], 0, time.time() + 75
while time.time() < ends_at and node.process.poll() is None:
    for stream in streams:
        with contextlib.suppress(OSError):
            stream.send(PINGS)
        with contextlib.suppress(OSError):
            while CONTROL and stream.recv(1 << 16):
                pass
    with contextlib.suppress(OSError, IndexError):
        peak_mb = node.memory_mb("VmHWM")
    time.sleep(0.02)
say(f"the node took {peak_mb} MB, where {ALLOWED_MB:.0f} are allowed")
if node.process.poll() is not None:
    say(f"it has died with status {node.process.poll()}:", node.log.read_text().splitlines()[-2:])
sys.exit(peak_mb > ALLOWED_MB or node.process.poll() is not None)
