"""W323: Behind a load balancer, one `tidewire submit` leaves two transactions of one payment at every node.

The first node is cut off. It stores the payment, and says `busy` since its sync is late. The command is paused for longer than
`max-clock-error`, here 5 s, and the balancer then gives it a node that says `clock`. With --control it goes on at once.
"""

import contextlib
import signal
import socket
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, NODES, ROOT, Node, Proxy, compile_library, make, need, say, spawn, until

was_busy = threading.Event()


class Balancer(Proxy):
    """Takes a node out of service once it has said `busy`."""

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b'"code":"busy"' in data and not was_busy.is_set():
                    command.send_signal(signal.SIGSTOP)
                    was_busy.set()
                sink.sendall(data)
        self.close([source, sink])


SETTINGS = ["--no-discovery", "--max-clock-error", "5s"]
seed = Node("seed", *SETTINGS, listens=True).start()
line = Proxy(lambda: seed.address)
first, second = Node("first", *SETTINGS, line), Node("second", *SETTINGS, seed).start()
first.environment.update(LD_PRELOAD=compile_library("slow_syncs"), SLOW_SYNCS=str(ROOT / "slow"))
first.start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(2)
line.choose = lambda: None
line.close()
need(until(lambda: first.submit(make()) == "accepted"), "the first node does not accept while it is cut off")
(ROOT / "slow").touch()

balancer = Balancer(lambda: (second if was_busy.is_set() else first).api)
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
command = spawn(BINARY, "submit", "--api", balancer.address, **pipes)
command.stdin.write("Ada pays Ben 10")
command.stdin.close()
need(was_busy.wait(30), "the first node does not say busy")
(ROOT / "slow").unlink()
need(until(lambda: first.status().get("transactions") == 2), "the first node has not stored it")
time.sleep(0 if CONTROL else 7)
command.send_signal(signal.SIGCONT)
say(f"submit exits with {command.wait(60)}: {command.stdout.read().strip()}")

line.choose = lambda: seed.address
need(
    until(lambda: len({it.ask("/v1/digest?from_ms=0&partial=true") for it in NODES}) == 1, 60),
    "the nodes do not settle",
)
counts = [it.status()["transactions"] - 1 for it in NODES]
print(f"transactions of the one payment at each node: {counts}")
sys.exit(1 if max(counts) > 1 else 0)
