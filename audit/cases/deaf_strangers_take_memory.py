"""H9: Inbound strangers that do not read take 400 MB of a node's memory for 160 kB each. The runbook sizes a node at
256 MB.

Each sends empty Splits of 2 B. A queued answer is counted as 34 B and takes about 120, there is no limit for all
links together, and only body batches make a link count as deaf.

With --control they read. It fails if the node's memory has been over 256 MB.
"""

import socket
import sys
import time

from harness import CONTROL, Node, say
from peer import Peer, message

Node.timeout_s = 120

victim = Node("node", listens=True).start()


def connect(address):
    it = socket.socket()
    it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20 if CONTROL else 2048)
    it.connect((address[0], int(address[1])))
    return it


def drain(peer):
    try:
        while CONTROL and peer.file.read1(1 << 16):
            pass
    except OSError:
        pass


socket.create_connection, usual, Peer.listen = connect, socket.create_connection, drain
strangers = [Peer(victim) for _ in range(118)]
socket.create_connection = usual
for _ in range(100):
    [it.send(message(16) * 1000) for it in strangers]
    time.sleep(0.15)
peak = (
    next(int(line.split()[1]) for line in open(f"/proc/{victim.process.pid}/status") if line.startswith("VmHWM")) / 1000
)
say(f"the node has taken {peak:.0f} MB; the strangers have sent {sum(it.sent for it in strangers) / 1e6:.0f} MB")
sys.exit(peak > 256)
