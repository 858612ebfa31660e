"""N96: On a line of 256 kbit/s, the TypeScript follower never gets its first page. Python's, on a line like it, gets everything.

The node holds 1,500 payments of 400 B, and no more come. The control's lines carry 4 Mbit/s.
"""

import contextlib
import socket
import sys
import time

import packages
from harness import CONTROL, Node, Proxy, make, need, say, until

COUNT, BYTES_PER_SECOND = 1500, 500_000 if CONTROL else 32_000
SOURCES = {
    "python": """
import sys, tidewire
for page in tidewire.Follower([sys.argv[1]], follow=False, patience=100):
    print(len(page.transactions))
""",
    "typescript": """
import { Follower } from "tidewire";
for await (const page of new Follower([process.argv[2]], { follow: false, patienceMs: 100_000 })) console.log(`${page.transactions.length}`);
""",
}


class Thin(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(4000):
                time.sleep(len(data) / BYTES_PER_SECOND)
                sink.sendall(data)
        self.close([source, sink])


languages = packages.languages()
node = Node("node").start()
node.accept([make() for _ in range(COUNT)])
say("the first page has", len(node.ask("/v1/admissions/page?bodies=true")[1]), "B")
followers = {it: packages.start(it, SOURCES, Thin(lambda: node.api).address) for it in languages}
need("typescript" in followers, "the TypeScript package could not be built")
until(lambda: all(process.poll() is not None for process, _ in followers.values()), 120)
counts = {name: sum(int(it[0]) for it in lines()) for name, (_, lines) in followers.items()}
print(f"of {COUNT} payments, the followers got {counts}")
sys.exit(0 if set(counts.values()) == {COUNT} else 1)
