"""W1455. A sponsor's machine is cloned with its node, while the original is busy and well connected. The grant must stay sound.

The clone's node and sponsor start together, as at a boot, and the network is 100 ms away. A gateway has a few drafts endorsed
at the clone, and submits them 3 s later. With --control the clone's node has been ready for a second when its sponsor starts.
"""

import contextlib
import copy
import hashlib
import os
import queue
import shutil
import socket
import sys
import threading
import time
from pathlib import Path

from harness import CONTROL, ROOT, Node, Proxy, free_address, need, now, say, until
from sponsoring import OWNER, Sponsor, draft

DELAY_S = 0.1
MACHINE = b"".join(it.read_bytes() for it in map(Path, ["/etc/machine-id", "/proc/sys/kernel/hostname"]) if it.exists())


class Distant(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        line: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def deliver() -> None:
            with contextlib.suppress(OSError):
                while (piece := line.get())[1]:
                    time.sleep(max(0, piece[0] - time.time()))
                    sink.sendall(piece[1])
            self.close([source, sink])

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((time.time() + DELAY_S, data))
        line.put((0, b""))


def clone_of(original: Sponsor) -> Sponsor:
    """A clone of the whole machine has the same place. That is staged as in `sponsor_clone_voids_no_grant`."""
    clone = copy.copy(original)
    clone.address, clone.metrics, clone.log = free_address(), free_address(), ROOT / "clone.log"
    clone.book = Path(shutil.copy(original.book, ROOT / "clone.book"))
    where = clone.book.stat().st_ino.to_bytes(8, "big") + bytes(clone.book.resolve())
    with clone.book.open("r+b") as file:
        record = bytearray(file.read(88))
        record[16:48] = hashlib.sha256(hashlib.sha256(MACHINE).digest() + where).digest()
        for at in (0, 4096):
            os.pwrite(file.fileno(), record + hashlib.sha256(record).digest(), at)
    return clone


def keep_paying() -> None:
    while not ended.wait(0.01):
        if payments := original.endorse([draft(now()) for _ in range(2)]):
            paid.extend(first.accepted(payments))


seed = Node("seed", "--owner", OWNER, "--no-discovery", listens=True).start()
first = Node("first", "--owner", OWNER, "--no-discovery", seed).start()
second = Node("second", "--owner", OWNER, "--no-discovery", Distant(lambda: seed.address))
need(until(first.is_ready))
original, ended, paid = Sponsor("bank").start(first.api), threading.Event(), list[bytes]()
payer = threading.Thread(target=keep_paying, daemon=True)
payer.start()
need(until(lambda: len(paid) > 100), "the original endorses nothing")
clone = clone_of(original)
time.sleep(5)

second.start()
if CONTROL:
    need(until(second.is_ready))
    time.sleep(1)
clone.start(second.api)
endorsed: list[bytes] = []
watched_until = time.time() + 8
while not endorsed and time.time() < watched_until:
    # As a wallet does that has been told `later`.
    endorsed = clone.endorse([draft(now() + 1900) for _ in range(5)])
    time.sleep(0.02)
say(f"the clone has endorsed {len(endorsed)} beside a busy original; it has watched first:", "watching first" in clone.log.read_text())
if endorsed:
    time.sleep(3)
    say("the gateway submits them:", set(second.batch(endorsed)))
time.sleep(2)
ended.set()
payer.join()
voids = seed.status()["owner"]["voids"]
say(f"the original has made {len(paid)} payments, and the voids are {voids}")
sys.exit(bool(voids or endorsed))
