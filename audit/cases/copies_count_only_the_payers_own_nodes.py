"""W363: With two copies asked for, a payment succeeds only once two of the payer's nodes have it, whatever a peer says."""

import subprocess
import sys
import time

import packages
from harness import BINARY, Node, need, say, until
from peer import Peer, message, number

ANNOUNCE_WITH_RECEIPT, ACK = 6, 8
SOURCES = {
    "python": """
import sys, tidewire
print(tidewire.Submitter(sys.argv[1:], copies=2, patience=2).submit(b"python").result())
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(2), { copies: 2, patienceMs: 2000 });
console.log(await (await submitter.submit(new TextEncoder().encode("typescript"))).result);
""",
}


class Forger(Peer):
    def heard(self, kind: int, fields: bytes) -> None:
        if kind == ANNOUNCE_WITH_RECEIPT:
            self.send(message(ACK, number(0) + fields[:2]))
        else:
            super().heard(kind, fields)


def confirmed() -> list[str]:
    command = [BINARY, "submit", "--api", first.api, "--api", second.api, "--copies", "2", "--patience", "2s"]
    ids = subprocess.run(command, input="command", text=True, capture_output=True, check=False).stdout.split()
    for language in languages:
        process, lines = packages.start(language, SOURCES, first.api, second.api, stderr=subprocess.DEVNULL)
        process.wait(60)
        ids += [id for line in lines() for id in line]
    return ids


languages, first, second = packages.languages(), Node("first", listens=True).start(), Node("second")
forger = Forger(first)
need(until(lambda: first.status()["peers"]["inbound"] == 1), "they have not linked")
time.sleep(2)
while_down = confirmed()
need(first.status()["transactions"] == 3, "the first node has not accepted them")
second.start()
while_up = confirmed()
say(f"{len(while_down)} were confirmed while the second node was down, and {len(while_up)} once it was up")
sys.exit(0 if not while_down and len(while_up) == 3 and all(it.holds(id) for it in (first, second) for id in while_up) else 1)
