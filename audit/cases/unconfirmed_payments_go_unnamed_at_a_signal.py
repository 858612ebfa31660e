"""N1406: A payment that has already ended as `Unconfirmed`, and that the program has not looked at, is not named when a signal kills it.

The node stores the payment, but its answers are lost. The program would look at its results later. With --control the signal comes before the patience ends.
"""

import socket
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, Proxy, need, say, until

SOURCES = {
    "python": """
import sys, time, tidewire
print(tidewire.Submitter([sys.argv[1]], until="accepted", patience=3).submit(b"Ada pays Ben 10").id)
time.sleep(60)
""",
    "typescript": """
import { Submitter } from "tidewire";
console.log((await new Submitter([process.argv[2]], { until: "accepted", patienceMs: 3000 }).submit(Buffer.from("Ben pays Cy 4"))).id);
setTimeout(() => {}, 60_000);
""",
}


class LosesOks(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while (data := source.recv(1 << 16)) and b'"accepted"' not in data:
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


languages, node = packages.languages(), Node("node").start()
proxy = LosesOks(lambda: node.api)


def names_it(language: str) -> bool:
    process, lines = packages.start(language, SOURCES, proxy.address, stderr=(errors := ROOT / f"{language}.log").open("w"))
    need(until(lines) and until(lambda: node.get(lines()[0][0]) == 200), "the node did not get the payment")
    time.sleep(0 if CONTROL else 6)
    process.terminate()
    is_named = until(lambda: lines()[0][0] in errors.read_text(), 3)
    say(f"{language}: the node holds the payment, which is {'' if is_named else 'not '}named")
    return bool(is_named)


verdicts = [names_it(it) for it in languages]
sys.exit(0 if all(verdicts) else 1)
