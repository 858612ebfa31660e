"""W277: a pause may cost time, never a right answer. A node denies what a paused outbound peer has accepted, while still linked to it.

The node dials two listeners. One has a capped upload, accepts 3 MB, and is paused as soon as it has answered. The node must serve each
payment or say that it cannot tell. With --cut the holder runs on and its line falls silent, and with --inbound it has dialled the node.
With --control nothing happens to it.
"""

import contextlib
import json
import signal
import socket
import sys
import time

from harness import CONTROL, NODES, Node, Proxy, id_of, make, need, say, until


class Line(Proxy):
    is_cut = False

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                until(lambda: not self.is_cut, 60)
                sink.sendall(data)
        self.close([source, sink])


def set_fault(is_on: bool) -> None:
    if "--cut" in sys.argv:
        line.is_cut = is_on
    else:
        holder.process.send_signal(signal.SIGSTOP if is_on else signal.SIGCONT)


is_inbound = "--inbound" in sys.argv
other = Node("other", "--no-discovery", listens=True).start()
holder = Node("holder", "--no-discovery", "--max-upload", "1MB", listens=True)
node = Node("node", "--no-discovery", other, listens=True)
line = Line(lambda: (node if is_inbound else holder).address)
(node if is_inbound else holder).start()
(holder if is_inbound else node).start(line)
need(until(lambda: all(it.is_ready() for it in NODES) and node.get(make()) == 404))
first = holder.pay(make())
need(until(lambda: node.holds(first)))
time.sleep(3)

payments = [make(size=30_000) for _ in range(100)]
question = json.dumps({"ids": [id_of(it) for it in payments]}).encode()
holder.accept(payments)
set_fault(not CONTROL)
began = time.time()
absent = [it["id"] for it in node.json("/v1/lookups", question).get("results", []) if it["state"] == "absent"]
say(f"the lookup took {time.time() - began:.1f} s; the node's peers: {node.status()['peers']}")
count = node.json("/v1/digest").get("count")
say(f"a GET of the last gives {node.get(payments[-1])}; the digest counts {count} of 101")
set_fault(False)
need(until(lambda: node.status()["transactions"] == 101, 60), "they do not come afterwards")
print(f"of {len(payments)} accepted payments, denied: {len(absent)}")
sys.exit(1 if absent or count not in (None, 101) else 0)
