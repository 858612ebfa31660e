"""L1200: A node is cut off, and accepts a chain. Its line comes back thin, and the wallet goes on with its chain. The peer can only keep those
children as orphans, and gives receipts for them. Then the line fails for longer than a `ttl`, and the peer drops its orphans. The children have
been accepted, and no other node has ever admitted them. They must be dead letters, as their ancestors are.

With --control the line does not come back in between.
"""

import socket
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, Proxy, id_of, make, need, say, until

FLAGS = ["--ttl", "100s", "--max-clock-error", "5s", "--no-discovery"]


class Line(Proxy):
    """It carries `rate` bytes a second each way, or else all."""

    rate: int | None = None
    is_cut = False

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(1000):
                sink.sendall(data)
                time.sleep(len(data) / self.rate if self.rate else 0)
        except OSError:
            pass
        self.close([source, sink])


def chain(parent: bytes | None, count: int, size: int) -> list[bytes]:
    return [parent := make([parent] if parent else [], size) for _ in range(count)]


def listed(it: Node) -> str:
    return it.ask("/v1/admissions?follow=false&partial=true")[1].decode()


peer = Node("peer", *FLAGS, listens=True).start()
line: Line = Line(lambda: None if line.is_cut else peer.address)
node = Node("node", *FLAGS, line).start()
need(until(node.is_ready))

line.is_cut = True
line.close()
time.sleep(4)
backlog = node.accept(chain(None, 1000, 2000))
time.sleep(12)

line.rate, line.is_cut = 30_000, CONTROL
need(CONTROL or until(lambda: node.status()["peers"]["outbound"] == 1), "the link did not come back")
children, tip = [], backlog[-1]
for _ in range(20):
    if node.submit(child := make([tip])) == "accepted":
        children.append(tip := child)
    time.sleep(0.2)
time.sleep(2)
line.is_cut = True
line.close()
need(children, "no child was accepted")
say(f"{len(children)} children were accepted; the peer has {peer.status()['orphan_bytes']} B of orphans")

admitted, expiry = set(), int(id_of(children[-1])[:16], 16) / 1000 + 105
while time.time() < expiry + 10:
    admitted |= {it for it in map(id_of, backlog + children) if it in text} if (text := listed(peer)) else set()
    time.sleep(1)
line.rate, line.is_cut = None, False
need(until(node.is_ready, 60), "the node did not come back")
time.sleep(5)

letters = subprocess.run([BINARY, "dead-letters", "--data-dir", node.folder], capture_output=True, text=True, check=True).stdout.split()
unseen = []
for name, payments in (("ancestors", backlog), ("children", children)):
    undelivered = [it for it in map(id_of, payments) if it not in admitted]
    unseen += (silent := [it for it in undelivered if it not in letters])
    say(f"{len(undelivered)} of {len(payments)} {name} have expired undelivered, and {len(silent)} of those are no dead letters")
need(id_of(children[-1]) not in admitted, "the children were delivered")
say("the last child gets", [it.get(children[-1]) for it in (node, peer)])
sys.exit(int(bool(unseen)))
