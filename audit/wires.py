"""The links between nodes. Each node dials through a SOCKS5 proxy of its own, so both ends of a link are known."""

import contextlib
import itertools
import mmap
import multiprocessing
import random
import socket

from node import PROXY_PORT, processes
from record import sleep, spawn, together, until

SLOW_BYTES_PER_S = 1_000_000
BALANCER = "balancer.example"


class Wires:
    """A link across a cut falls silent, and neither end is told.

    They are carried by a process of their own, so that no link waits while the recorder judges a listing.
    """

    def __init__(self, hosts):
        """`hosts` has, for each node, the address at which it is dialled."""
        nodes, self.nodes = list(hosts), {host: node for node, host in hosts.items()}
        self.sides, self.isolated = mmap.mmap(-1, len(nodes)), mmap.mmap(-1, len(nodes))
        self.slowed, self.balanced = mmap.mmap(-1, len(nodes)), mmap.mmap(-1, len(nodes))
        self.in_turn, self.turns = mmap.mmap(-1, 1), {node: itertools.count() for node in nodes}
        self.balance(nodes[:1])
        servers = [socket.create_server((node.ip, PROXY_PORT)) for node in nodes]
        calls = [(self.listen, node, server) for node, server in zip(nodes, servers)]
        processes.append(multiprocessing.get_context("fork").Process(target=together, args=calls))
        processes[-1].start()

    def cut_off(self, side):
        """Parts these nodes from the rest. With none, it heals."""
        self.sides[:] = bytes(node in side for node in self.nodes.values())

    def is_cut(self):
        return any(self.sides[:])

    def isolate(self, node, is_isolated=True):
        self.isolated[node.number] = is_isolated

    def slow(self, node, is_slow=True):
        """Limits what it sends on each link."""
        self.slowed[node.number] = is_slow

    def balance(self, listeners, in_turn=False):
        """From now on each dial of BALANCER leads to one of these: at random, or for each dialler in turn."""
        self.in_turn[0] = in_turn
        self.balanced[:] = bytes(node in listeners for node in self.nodes.values())

    def node_at(self, host, dialler):
        if host != BALANCER:
            return self.nodes[host]
        behind = [node for node in self.nodes.values() if self.balanced[node.number]]
        return behind[next(self.turns[dialler]) % len(behind)] if self.in_turn[0] else random.choice(behind)

    def are_apart(self, *ends):
        one, other = (end.number for end in ends)
        return self.isolated[one] or self.isolated[other] or self.sides[one] != self.sides[other]

    def listen(self, dialler, server):
        while True:
            spawn(self.connect, dialler, server.accept()[0])

    def connect(self, dialler, near):
        with near, contextlib.suppress(OSError, IndexError):
            host, port = read_destination(near)
            ends = dialler, self.node_at(host, dialler)
            if not until(lambda: not self.are_apart(*ends), 3):
                return
            with socket.create_connection((ends[1].ip, port)) as far:
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                near.sendall(b"\5\0\0\1" + bytes(6))
                back = spawn(self.carry, far, near, ends[::-1])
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
                if self.slowed[ends[0].number]:
                    sleep(len(data) / SLOW_BYTES_PER_S)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def read_destination(client):
    def take(count):
        return client.recv(count, socket.MSG_WAITALL)

    take(take(2)[1])
    client.sendall(b"\5\0")
    host = socket.inet_ntoa(take(4)) if take(4)[3] == 1 else take(take(1)[0]).decode()
    return host, int.from_bytes(take(2), "big")
