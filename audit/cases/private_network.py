"""A name server and a network of hosts, both within the namespace of a case that has called `isolate`."""

import atexit
import fcntl
import os
import socket
import struct
import threading
from collections.abc import Callable

from harness import ROOT, Node, run


def name_server(answer: Callable[[str], list[str]], search: str = "") -> list[str]:
    """Makes it the only one. `answer` gives a name's IPv4 addresses. Returns the list of the names that are asked for."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    asked: list[str] = []
    server.bind(("127.0.0.53", 53))
    (ROOT / "resolv.conf").write_text("nameserver 127.0.0.53\n" + (search and f"search {search}\noptions ndots:5\n"))
    run(f"mount --bind {ROOT}/resolv.conf /etc/resolv.conf")
    atexit.register(run, "umount /etc/resolv.conf")

    def serve() -> None:
        while True:
            query, client = server.recvfrom(512)
            labels, at = [], 12
            while query[at]:
                labels.append(query[at + 1 : at + 1 + query[at]].decode())
                at += 1 + query[at]
            asked.append(".".join(labels))
            found, is_for_ipv4 = answer(asked[-1]), query[at + 2] == 1
            records = [b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4" + socket.inet_aton(it) for it in found if is_for_ipv4]
            head = query[:2] + struct.pack(">5H", 0x8180 if found else 0x8183, 1, len(records), 0, 0)
            server.sendto(head + query[12 : at + 5] + b"".join(records), client)

    threading.Thread(target=serve, daemon=True).start()
    return asked


def wire(passes: Callable[[int, int, int], bool]) -> None:
    """Host n binds 10.1.0.n, and is reached as 10.2.0.n. `passes` is given each packet's sender, receiver and size."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"wire", 0x1001))
    run("ip link set wire up mtu 1500 txqueuelen 5000")
    run("ip route add 10.2.0.0/24 dev wire")
    for number in range(1, 20):
        run(f"ip address add 10.1.0.{number}/32 dev wire")

    def carry() -> None:
        while True:
            packet = bytearray(os.read(device, 2000))
            if packet[0] >> 4 == 4 and passes(packet[15], packet[19], len(packet)):
                packet[13], packet[17] = packet[17], packet[13]
                os.write(device, packet)

    threading.Thread(target=carry, daemon=True).start()


def host(number: int, *flags: str, seeds: tuple[int, ...] = (), listens: bool = True) -> Node:
    """Starts a node on the wire."""
    links = [f"--listen=10.1.0.{number}:7400", f"--advertise=10.2.0.{number}:7400"] if listens else []
    links += [f"--seed=10.2.0.{it}:7400" for it in seeds]
    return Node(f"host{number}", f"--dial-from=10.1.0.{number}", *links, *flags).start()
