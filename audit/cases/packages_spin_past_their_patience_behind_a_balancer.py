"""H123: Two nodes take turns behind a balancer, and one is cut off. The child goes to that one and its parent to the other, again and again.

The packages count no try and take no rest, so their patience of 5 s never ends. In the control no node is cut off.
"""

import itertools
import socket
import sys

import packages
from harness import CONTROL, Gateway, Node, Proxy, need, say, until

SOURCES = {
    "python": """
import sys, tidewire
submitter, parents = tidewire.Submitter(sys.argv[1:], patience=5), []
for number in range(2):
    submission = submitter.submit(b"python %d" % number, parents)
    print(type(submission.exception()).__name__ if submission.exception() else "paid")
    parents = [submission.id]
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(2), { patienceMs: 5000 });
for (let number = 0, parents = []; number < 2; number++) {
  const { id, result } = await submitter.submit(new TextEncoder().encode(`typescript ${number}`), parents);
  console.log(await result.then(() => "paid", (error) => error.constructor.name));
  parents = [id];
}
""",
}


class InTurn:
    def __init__(self, *nodes: Node) -> None:
        self.nodes, self.requests = itertools.cycle(nodes), 0

    def connect(self, timeout: float | None) -> socket.socket:
        self.requests += 1
        return next(self.nodes).connect(timeout)


languages, is_cut = packages.languages(), False
hub = Node("hub", "--no-discovery", listens=True).start()
line = Proxy(lambda: None if is_cut else hub.address)
cut_off, sound = Node("cut-off", line, "--no-discovery").start(), Node("sound", hub, "--no-discovery").start()
need(until(lambda: cut_off.is_ready() and sound.is_ready()))
if not CONTROL:
    is_cut = True
    line.close()
    need(until(lambda: not cut_off.is_ready() and not cut_off.status()["busy"]))
turns = {it: InTurn(cut_off, sound) for it in languages}
wallets = {it: packages.start(it, SOURCES, Gateway(turns[it], lambda _: None).api) for it in languages}
have_ended = until(lambda: all(process.poll() is not None for process, _ in wallets.values()), 35)
for name, (_, lines) in wallets.items():
    say(name, lines(), "after", turns[name].requests, "requests")
sys.exit(0 if have_ended else 1)
