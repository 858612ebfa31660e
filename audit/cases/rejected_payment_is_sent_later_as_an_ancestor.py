"""W270: The packages say `Rejected`, which promises that a payment will not spread, and then send it themselves.

A gateway makes the READMEs' two payments again and again, the child 40 ms after its parent. It never names a parent that it
knows to have failed. Its node is 50 ms away. The operator withdraws the gateway's token for a moment and puts it back, five
times. The control reloads the same file.
"""

import contextlib
import signal
import socket
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, Proxy, need, say, until

TOKEN = "the-token-of-the-gateway"
SOURCES = {
    "python": """
import os, sys, threading, time, tidewire
submitter = tidewire.Submitter([tidewire.Node(sys.argv[1], sys.argv[2])])
def done(it):
    os.write(1, f"{type(it.exception()).__name__ if it.exception() else 'ok'} {it.id}\\n".encode())
for number in range(10_000):
    try:
        first = submitter.submit(f"python {number}: Ada pays Ben 10".encode())
        first.add_done_callback(done)
        time.sleep(0.04)
        if not (first.done() and first.exception()):
            submitter.submit(f"python {number}: Ben pays Cy 4".encode(), [first.id]).add_done_callback(done)
    except tidewire.Rejected:
        pass
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter([new Node(process.argv[2], process.argv[3])]);
const failed = new Set();
async function pay(text, parents) {
  const { id, result } = await submitter.submit(Buffer.from(text), parents);
  result.then(() => console.log("ok", id), (error) => { failed.add(id); console.log(error.name, id); });
  return id;
}
for (let number = 0; number < 10_000; number++) {
  try {
    const first = await pay(`typescript ${number}: Ada pays Ben 10`, []);
    await new Promise((resolve) => setTimeout(resolve, 40));
    if (!failed.has(first)) await pay(`typescript ${number}: Ben pays Cy 4`, [first]);
  } catch {}
}
""",
}


class Distant(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.025)
                sink.sendall(data)
        self.close([source, sink])


def set_token(token: str) -> None:
    (ROOT / "customers").write_text(f'[shop]\ntoken = "{token}"\n')


languages = packages.languages()
set_token(TOKEN)
payee = Node("payee", listens=True).start()
node = Node("node", payee, "--customers-file", ROOT / "customers").start()
need(until(lambda: node.is_ready() and payee.is_ready()))
line = Distant(lambda: node.api)
gateways = {it: packages.start(it, SOURCES, line.address, TOKEN) for it in languages}
need(until(lambda: all(len(lines()) > 10 for _, lines in gateways.values())))
for _ in range(5):
    for token, seconds in (TOKEN if CONTROL else "a-token-with-a-slip-in-it", 0.7), (TOKEN, 2):
        set_token(token)
        node.process.send_signal(signal.SIGHUP)
        time.sleep(seconds)
time.sleep(3)

spread = total = 0
for language, (process, lines) in gateways.items():
    need(process.poll() is None, "a gateway has ended")
    rejected = [id for word, id in lines() if word == "Rejected"]
    need(CONTROL or any(word != "ok" for word, _ in lines()) or len(lines()) > 500, "the gateway stands still")
    held = [id for id in rejected if payee.holds(id)]
    say(f"{language}: {len(lines())} results, {len(rejected)} Rejected, of which the payee's node holds {len(held)}")
    spread, total = spread + len(held), total + len(rejected)
print(f"{spread} of {total} payments that were reported as Rejected have reached the payee's node")
sys.exit(1 if spread else 0)
