"""The links between nodes. Each node dials through a SOCKS5 proxy of its own, so both ends of a link are known."""

import contextlib
import socket

from node import PROXY_PORT
from record import sleep, spawn, until


class Wires:
    """A link across a cut falls silent, and neither end is told."""

    def __init__(self, nodes):
        self.nodes = {node.ip: node for node in nodes}
        self.side, self.isolated = set(), set()
        for node in nodes:
            spawn(self.listen, node, socket.create_server((node.ip, PROXY_PORT)))

    def are_apart(self, one, other):
        return one in self.isolated or other in self.isolated or (one in self.side) != (other in self.side)

    def listen(self, dialler, server):
        while True:
            spawn(self.connect, dialler, server.accept()[0])

    def connect(self, dialler, near):
        with near, contextlib.suppress(OSError, IndexError):
            host, port = read_destination(near)
            ends = dialler, self.nodes[host]
            if not until(lambda: not self.are_apart(*ends), 3):
                return
            with socket.create_connection((host, port)) as far:
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                near.sendall(b"\5\0\0\1" + bytes(6))
                back = spawn(self.carry, far, near, ends)
                self.carry(near, far, ends)
                back.join()

    def carry(self, source, sink, ends):
        with contextlib.suppress(OSError):
            while True:
                data = source.recv(1 << 16)
                while self.are_apart(*ends):
                    sleep(0.05)
                if not data:
                    break
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def read_destination(client):
    def take(count):
        return client.recv(count, socket.MSG_WAITALL)

    take(take(2)[1])
    client.sendall(b"\5\0")
    host = socket.inet_ntoa(take(4)) if take(4)[3] == 1 else take(take(1)[0]).decode()
    return host, int.from_bytes(take(2), "big")
