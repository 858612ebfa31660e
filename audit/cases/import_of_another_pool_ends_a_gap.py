"""W1257: A node behind a thin line dies with payments that it held alone, and leaves a gap at its peer. Its folder is not imported.
Later the operator retires another, healthy node into that peer, as the runbook says. That import is complete, and brings nothing new.
It ends the dead node's gap, and accepted payments are absent.

In the control nothing is imported.
"""

import json
import socket
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, Proxy, id_of, make, need, now, say, until


class Line(Proxy):
    """It carries `rate` bytes a second each way, or else all."""

    rate: int | None = None

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(1000):
                sink.sendall(data)
                time.sleep(len(data) / self.rate if self.rate else 0)
        except OSError:
            pass
        self.close([source, sink])


def gaps() -> list[str]:
    return sorted({it["cause"] for it in peer.status()["gaps"]})


def denied() -> int:
    results = peer.json("/v1/lookups", json.dumps({"ids": [id_of(it) for it in payments]}).encode())["results"]
    return sum(it["state"] == "absent" for it in results)


other = Node("other", "--no-discovery", listens=True).start()
peer = Node("peer", "--no-discovery", other, listens=True).start()
retired = Node("retired", "--no-discovery", other).start()
line = Line(lambda: peer.address)
line.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
holder = Node("holder", "--no-discovery", line).start()
need(until(lambda: holder.is_ready() and retired.is_ready()))
time.sleep(3)
# A claim's range is rounded to 16,384 ms, and all the payments are to lie in one such.
until(lambda: now() % 16_384 < 4000)

line.rate = 20_000
time.sleep(0.3)
payments = holder.accept([make() for _ in range(200)])
time.sleep(1.5)
payments += holder.accepted([make() for _ in range(600)])
time.sleep(6)
holder.kill()
line.close()
need(until(lambda: gaps() == ["held_alone"], 45, 0.5), gaps())
say(f"the peer has {peer.status()['transactions']} of {len(payments)}, and denies {denied()}; its gaps: {gaps()}")
need(denied() == 0 and peer.status()["transactions"] < len(payments))

need(retired.stop() == 0)
if not CONTROL:
    need(subprocess.run([BINARY, "import", retired.folder, "--api", peer.api, "--admin-token-file", peer.folder / "admin-token"], check=False).returncode == 0)
time.sleep(3)
say(f"the peer has {peer.status()['transactions']}, and denies {denied()}; its gaps: {gaps()}; a digest: {peer.ask('/v1/digest')[0]}")
sys.exit(int(denied() > 0))
