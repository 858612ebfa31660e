"""W1456. A sponsor's token lacks the scope `read`. The status needs no scope, so it starts, and no metric or alert shows a fault.

It never sees its clone's payments, and the two void the grant. Only its log warns. In the control the token has the scope.
"""

import copy
import hashlib
import json
import os
import re
import shutil
import sys
import time
from pathlib import Path

from customers import call, customers_file, token
from harness import CONTROL, ROOT, Node, free_address, need, now, say, until
from sponsoring import OWNER, Sponsor, draft


def clone_of(original: Sponsor) -> Sponsor:
    """A clone of the whole machine, staged by writing the copy's place into its book."""
    clone = copy.copy(original)
    clone.address, clone.metrics, clone.log = free_address(), free_address(), ROOT / "clone.log"
    clone.book = Path(shutil.copy(original.book, ROOT / "clone.book"))
    machine = b"".join(
        it.read_bytes() for it in map(Path, ["/etc/machine-id", "/proc/sys/kernel/hostname"]) if it.exists()
    )
    where = clone.book.stat().st_ino.to_bytes(8, "big") + bytes(clone.book.resolve())
    with clone.book.open("r+b") as file:
        record = bytearray(file.read(88))
        record[16:48] = hashlib.sha256(hashlib.sha256(machine).digest() + where).digest()
        for at in (0, 4096):
            os.pwrite(file.fileno(), record + hashlib.sha256(record).digest(), at)
    return clone


def gauge(sponsor: Sponsor, name: str) -> int:
    return int(re.findall(rf"\ntidewire_sponsor_{name} (\d+)", sponsor.ask("/metrics")[1].decode())[0])


def submit(payment: bytes) -> str:
    return json.loads(call(node, "shop", "/v1/transactions", payment)[1])["code"]


def voids() -> list[object]:
    return json.loads(call(node, "shop", "/v1/status")[1])["owner"]["voids"]


scopes = 'scopes = ["read"]' if CONTROL else 'scopes = ["submit"]'
node = Node("node", "--owner", OWNER, "--customers-file", customers_file(shop="", bank=scopes)).start()
(ROOT / "token").write_text(token("bank"))
original = Sponsor("bank")
original.environment["TIDEWIRE_API_TOKEN_FILE"] = str(ROOT / "token")
clone = clone_of(original)
process = original.launch(node.api)
until(lambda: process.poll() is not None or original.ask("/healthz")[0] == 200)
if process.poll() is not None and not CONTROL:
    say("it refuses to start:", original.log.read_text())
    sys.exit(0)
time.sleep(1)
need(submit(clone.start(node.api).one_payment()) == "accepted", "the clone's payment was refused")
has_halted = until(lambda: gauge(original, "halted") == 1, 15)
silence, readiness = gauge(original, "node_silence_seconds"), original.ask("/readyz")[0]
say(f"15 s or less after the clone's payment: halted {has_halted}, silence {silence} s, /readyz {readiness}")
say(original.log.read_text().splitlines()[-1])
if not has_halted:
    stamp = (now() + 1000) // 64 * 64
    say("both endorse for one slice:", [submit(it) for one in (original, clone) for it in one.endorse([draft(stamp)])])
    say("the node's voids:", voids())
sys.exit(0 if has_halted or silence > 10 or readiness != 200 else 1)
