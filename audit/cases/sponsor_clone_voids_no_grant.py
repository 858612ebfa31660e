"""All: A sponsor runs twice by mistake, and its grant stays sound.

A second process on the book, a copy of it, and a backup that is renamed over it must not start. A clone of the whole machine
cannot be told from the original, so it is staged by writing the copy's place into it. It must halt before it endorses if the
original is busy, and otherwise the first payment of either must halt the other.
"""

import copy
import hashlib
import os
import shutil
import sys
import threading
import time
from pathlib import Path

from harness import ROOT, Node, free_address, need, now, say, until
from sponsoring import OWNER, Sponsor, draft

MACHINE = b"".join(it.read_bytes() for it in map(Path, ["/etc/machine-id", "/proc/sys/kernel/hostname"]) if it.exists())


def beside(original: Sponsor, name: str) -> Sponsor:
    other = copy.copy(original)
    other.address, other.metrics, other.log = free_address(), free_address(), ROOT / f"{name}.log"
    return other


def refuses_to_start(sponsor: Sponsor, words: str) -> bool:
    is_refused = sponsor.launch(node.api).wait(30) == 1 and words in sponsor.log.read_text()
    say(sponsor.log.read_text().strip())
    return is_refused


def copy_of(original: Sponsor, name: str) -> Sponsor:
    other = beside(original, name)
    other.book = Path(shutil.copy(original.book, ROOT / f"{name}.book"))
    return other


def clone_of(original: Sponsor, name: str) -> Sponsor:
    clone = copy_of(original, name)
    where = clone.book.stat().st_ino.to_bytes(8, "big") + bytes(clone.book.resolve())
    with clone.book.open("r+b") as file:
        record = bytearray(file.read(88))
        record[16:48] = hashlib.sha256(hashlib.sha256(MACHINE).digest() + where).digest()
        for at in (0, 4096):
            os.pwrite(file.fileno(), record + hashlib.sha256(record).digest(), at)
    return clone


def pay(sponsor: Sponsor) -> list[bytes]:
    return node.accept(sponsor.endorse([draft(now()) for _ in range(5)]))


def keep_paying(sponsor: Sponsor, payments: list[bytes]) -> None:
    while not ended.wait(0.01):
        payments += pay(sponsor)


def has_halted(sponsor: Sponsor) -> bool:
    return b"\ntidewire_sponsor_halted 1\n" in sponsor.ask("/metrics")[1] and sponsor.ask("/readyz")[0] == 503


node, ended = Node("node", "--owner", OWNER).start(), threading.Event()
busy, idle = Sponsor("busy").start(node.api), Sponsor("idle").start(node.api)
originals: list[bytes] = []
clones: list[bytes] = []
threading.Thread(target=keep_paying, args=[busy, originals], daemon=True).start()
clone, idle_clone = clone_of(busy, "clone"), clone_of(idle, "idle-clone").start(node.api)

verdicts = [
    refuses_to_start(beside(busy, "second"), "another process"),
    refuses_to_start(copy_of(busy, "copy"), "copied"),
]
os.rename(shutil.copy(busy.book, ROOT / "backup"), busy.book)
verdicts.append(refuses_to_start(beside(busy, "restored"), "copied"))

# A clone takes a while to boot.
need(until(lambda: len(originals) > 0), "the original endorses nothing")
time.sleep(1.5)
threading.Thread(target=keep_paying, args=[clone.start(node.api), clones], daemon=True).start()
verdicts.append(until(lambda: has_halted(clone), 10))
before = len(originals)
verdicts.append(until(lambda: len(originals) > before + 100, 10) and not clones)
say(f"beside a busy original the clone has endorsed {len(clones)}, and the original {len(originals)}: {verdicts[-2:]}")
ended.set()

need(until(lambda: bool(pay(idle_clone))), "the clone of an idle sponsor endorses nothing")
verdicts.append(until(lambda: has_halted(idle), 10) and not pay(idle) and bool(pay(idle_clone)))
say("the first payment of an idle sponsor's clone has halted the original alone:", verdicts[-1])
voids = node.status()["owner"]["voids"]
say(f"the node knows of {len(voids)} voids")
sys.exit(not all(verdicts) or bool(voids))
