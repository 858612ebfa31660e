"""W274: A package's `Follower(follow=False)`, and so `ledger.py --no-follow`, ends without a payment that a linked peer has accepted.

Two sound nodes are 100 ms apart. One accepts a payment, and then a follower reads the other to its end. In the control, over
2 s pass between one reading and the next.
"""

import contextlib
import socket
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, Proxy, make, need, say, until

sys.path.insert(0, "clients/python/src")
sys.dont_write_bytecode = True
import tidewire


class Distant(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.05)
                sink.sendall(data)
        self.close([source, sink])


payee = Node("payee", "--no-discovery", listens=True).start()
payer = Node("payer", Distant(lambda: payee.address), "--no-discovery").start()
need(until(lambda: payee.is_ready() and payer.is_ready()))
time.sleep(3)
ROUNDS, missed, missed_by_watch = 15, 0, 0
for _ in range(ROUNDS):
    id = payer.pay(make())
    missed += id not in {it.id for page in tidewire.Follower([payee.api], follow=False) for it in page.transactions}
    time.sleep(2.2 if CONTROL else 0.5)
for _ in range(ROUNDS):
    id = payer.pay(make())
    missed_by_watch += (
        id
        not in subprocess.run(
            [BINARY, "watch", "--api", payee.api, "--no-follow"], capture_output=True, check=False, text=True
        ).stdout
    )
say(f"`watch --no-follow` left out {missed_by_watch} of {ROUNDS}")
print(f"{missed} of {ROUNDS} complete readings left out a payment that the node's peer had accepted before they began")
sys.exit(1 if missed else 0)
