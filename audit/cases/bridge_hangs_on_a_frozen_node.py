"""H18: A bridge waits for good for an answer from a node that has frozen, though its load balancer has moved on.

The frozen node's system still answers TCP's probes. It fails if no payment crosses to the other node within 90 s.
"""

import pathlib
import signal
import socket
import struct
import subprocess
import sys

from harness import BINARY, Node, Proxy, admin_token_file, free_address, is_listening, need, now, say, spawn, until

BRIDGE = pathlib.Path(BINARY).with_name("bridge")


def crosses(terms, node, seconds):
    held, payment = node.status()["transactions"], struct.pack(">QB", now(), 0) + terms
    wallet.sendall(struct.pack(">I", len(payment)) + payment)
    return until(lambda: node.status()["transactions"] > held, seconds)


token, legacy = admin_token_file(), free_address()
first, second = (Node(name, "--admin-token-file", token).start() for name in ("first", "second"))
healthy = first
spawn(BRIDGE, "stand-in", "--listen", legacy, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(legacy)), "the legacy node did not start")
spawn(BRIDGE, "run", "--api", Proxy(lambda: healthy.api).address, "--api-token-file", token, "--legacy", legacy)
wallet = socket.create_connection(legacy.split(":"))
need(crosses(b"before", first, 10), "the first payment did not cross")
healthy = second
first.process.send_signal(signal.SIGSTOP)
has_crossed = crosses(b"after", second, 90)
say("the bridge carries payments to the second node:", has_crossed)
sys.exit(not has_crossed)
