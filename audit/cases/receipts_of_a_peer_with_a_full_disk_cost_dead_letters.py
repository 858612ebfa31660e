"""L1203: The disk of a node's only peer fills. Until a write has failed, the peer gives receipts for payments that it has only in memory,
and the node strikes those from its pledge. The peer is restarted cleanly, and has lost them. It stays linked and full until they expire.
Later payments become dead letters. These reach no other node, and no log, counter or letter names them.

In the control the peer is not restarted, so it serves them until they expire.
"""

import atexit
import json
import socket
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, Node, Proxy, id_of, isolate, make, need, run, say, until

FLAGS, LIFE_S = ["--ttl", "30s", "--max-clock-error", "2s", "--no-discovery"], 32


class FarLine(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(1 << 20):
                time.sleep(0.08)
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


def pay_steadily() -> None:
    while not is_over.wait(0.05):
        node.submit(make(size=5000))


def held_by(it: Node) -> set[str]:
    return {json.loads(line)["id"] for line in it.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()}


isolate()
peer = Node("peer", *FLAGS, listens=True)
peer.folder.mkdir()
run(f"mount -t tmpfs -o size=32m none {peer.folder}")
atexit.register(run, f"umount --lazy {peer.folder}")
peer.start()
node = Node("node", *FLAGS, FarLine(lambda: peer.address)).start()
need(until(lambda: node.is_ready() and peer.is_ready()))
node.accept([make() for _ in range(50)])
time.sleep(3)

subprocess.run(["cp", "/dev/zero", peer.folder / "ballast"], capture_output=True, check=False)
payments, paid_at, is_over = node.accept([make(size=5000) for _ in range(20)]), time.time(), threading.Event()
ids = set(map(id_of, payments))
time.sleep(2)
threading.Thread(target=pay_steadily, daemon=True).start()
time.sleep(6)
say(f"the peer serves {len(ids & held_by(peer))} of 20, and has written {sum(map(peer.holds_on_disk, payments))}")
if not CONTROL:
    need(peer.stop() == 0)
    peer.start()
time.sleep(paid_at + LIFE_S - 4 - time.time())
is_over.set()
lacking = ids - held_by(peer)
say(f"just before they expire it lacks {len(lacking)}, and the node has {len(node.status()['links'])} link")
need(CONTROL or lacking, "the peer has fetched them again")

letters = lambda: set(subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split())
time.sleep(8)
until(lambda: lacking <= letters(), 15, 0.5)
say(f"{len(lacking - letters())} of those are no dead letters, and {len(letters() - ids)} later payments are")
sys.exit(int(bool(lacking - letters())))
