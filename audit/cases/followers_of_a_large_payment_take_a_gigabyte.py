"""H1353: 10,000 clients on slow lines follow the feed with bodies, and read all that they are sent. Three of the largest payments are accepted.

A node may take 256 MB and 22 kB for each client, and the kernel holds its data to the 1 GiB of deploy/kubernetes.yaml.
With --control the payments have 400 bytes.
"""

import contextlib
import resource
import select
import socket
import sys
import time

from harness import CONTROL, Node, make, need, say

FOLLOWERS = 10_000
ALLOWED_MB = 256 + FOLLOWERS * 0.022


def follow() -> socket.socket:
    """Ordinary packets and a small window stand for its line."""
    follower = socket.socket()
    follower.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    follower.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    host, port = node.api.split(":")
    follower.connect((host, int(port)))
    follower.sendall(b"GET /v1/admissions?from=now&bodies=true HTTP/1.1\r\nHost: localhost\r\n\r\n")
    poller.register(follower, select.EPOLLIN)
    return follower


limit_data = lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
node, poller = Node("node").start(preexec_fn=limit_data), select.epoll()
followers = {it.fileno(): it for it in (follow() for _ in range(FOLLOWERS))}
need(all(it.recv(1000).startswith(b"HTTP/1.1 200") for it in followers.values()), "a follower was refused")
peak_mb = node.memory_mb("VmHWM")
say(f"with its followers the node takes {peak_mb} MB")
node.batch([make(size=400 if CONTROL else 65_536) for _ in range(3)])
lines, dropped, ends_at = 0, 0, time.time() + 30
while time.time() < ends_at and node.process.poll() is None and lines < 3 * FOLLOWERS:
    for number, _ in poller.poll(0.02):
        data = b""
        with contextlib.suppress(OSError):
            data = followers[number].recv(1 << 18)
        lines += data.count(b"}")
        if not data:
            dropped += 1
            poller.unregister(number)
    with contextlib.suppress(OSError, IndexError):
        peak_mb = node.memory_mb("VmHWM")
say(f"they got {lines} lines, and {dropped} were hung up on; the node was seen at {peak_mb} MB, where {ALLOWED_MB:.0f} are allowed")
if node.process.poll() is not None:
    say(f"it has died with status {node.process.poll()}:", node.log.read_text().splitlines()[-2:])
sys.exit(peak_mb > ALLOWED_MB or node.process.poll() is not None)
