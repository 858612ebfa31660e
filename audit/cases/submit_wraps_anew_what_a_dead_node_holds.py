"""W276: A kill may cost time, never a right answer. One `tidewire submit` leaves two transactions of one payment at every node.

Its first node syncs the payment while cut off, and is killed before its OK gets out. The second is down for longer than `max-clock-error`,
here 5 s. The command then wraps the payment anew, though the first node never answered. With --control the second is back in time.
"""

import contextlib
import socket
import subprocess
import sys
import time

from harness import BINARY, CONTROL, NODES, Node, Proxy, need, say, spawn, until


class Deaf(Proxy):
    """Loses each OK."""

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b'"code":"accepted"' in data:
                    first.kill()
                    break
                sink.sendall(data)
        self.close([source, sink])


SETTINGS = ["--no-discovery", "--max-clock-error", "5s"]
seed = Node("seed", *SETTINGS, listens=True).start()
line = Proxy(lambda: seed.address)
first, second = Node("first", *SETTINGS, line).start(), Node("second", *SETTINGS, seed).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(2)
line.choose = lambda: None
line.close()
second.stop()

pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
command = spawn(BINARY, "submit", "--api", f"{Deaf(lambda: first.api).address},{second.api}", **pipes)
command.stdin.write("Ada pays Ben 10")
command.stdin.close()
need(until(lambda: first.process.poll() is not None), "the first node does not accept it")
time.sleep(0 if CONTROL else 7)
second.start()
say(f"submit exits with {command.wait(60)}: {command.stdout.read().strip()}")

line.choose = lambda: seed.address
first.start()
need(
    until(lambda: len({it.ask("/v1/digest?from_ms=0")[0] for it in NODES} | {200}) == 1, 60), "the nodes do not settle"
)
time.sleep(3)
counts = [it.status()["transactions"] for it in NODES]
print(f"transactions of the one payment at each node: {counts}")
sys.exit(1 if max(counts) > 1 else 0)
