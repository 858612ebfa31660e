"""W1269: `pay` exits with 1, "not done, and trying again will not help", for a payment that both nodes hold and feed.

Its OK is lost, the sponsor is revoked before the next try, and the standby is away for the patience. No ID is named.
The very same command then succeeds. With --control the standby is up, and `pay` signs again.
"""

import socket
import subprocess
import sys

import sponsoring
from harness import BINARY, CONTROL, ROOT, Gateway, Node, need, say, until

node = Node("node", "--owner", sponsoring.OWNER, listens=True).start()
peer = Node("peer", "--owner", sponsoring.OWNER, node).start()
need(until(peer.is_ready))
payer = sponsoring.tidewire("key", "new", ROOT / "payer.key")
first, standby = (sponsoring.Sponsor(it, f'[payer]\nkeys = ["{payer}"]\n') for it in ("first", "standby"))
first.start(node.api)
if CONTROL:
    standby.start(node.api)


def fed() -> int:
    return peer.ask("/v1/admissions?follow=false&partial=true")[1].count(b'"id"')


class LosingGateway(Gateway):
    """Passes the first request on, and hangs up without its answer once the sponsor has been revoked."""

    has_lost = False

    def handle(self, near: socket.socket) -> None:
        if self.has_lost:
            return super().handle(near)
        self.has_lost = True
        with near, node.connect() as far:
            near.settimeout(0.3)
            try:
                while data := near.recv(1 << 16):
                    far.sendall(data)
            except TimeoutError:
                need(until(fed), "the payment has not spread")
            revoke = ["revoke", "--owner-key", sponsoring.OWNER_KEY, "--sponsor", first.key, "--api", node.api]
            sponsoring.tidewire(*revoke)
        return None


def pay() -> "subprocess.CompletedProcess[str]":
    words = [BINARY, "pay", "--payer-key", f"{ROOT}/payer.key", "--owner", sponsoring.OWNER, "--api", gateway.api]
    words += ["--sponsor", first.address, "--sponsor", standby.address, "--patience", "6s", "--quiet"]
    return subprocess.run(words, input="1: Ada pays Ben 10", capture_output=True, text=True, timeout=60, check=False)


gateway = LosingGateway(node, lambda _: None)
run = pay()
need(fed() >= 2, "the peer lacks the payment or the revocation")
say(f"the peer feeds the payment, and pay exited with {run.returncode}: {run.stdout}{run.stderr}".strip())
if not CONTROL:
    standby.start(node.api)
    say(f"with the standby back, the same command exits with {pay().returncode}")
sys.exit(1 if run.returncode == 1 else 0)
