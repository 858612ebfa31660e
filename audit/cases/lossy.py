"""Nodes on a network of real packets, with delay and loss. The case must be isolated."""

import os
import pathlib
import subprocess

from harness import NODES, ROOT, Node, need, spawn


class Network:
    def __init__(self, delay_ms: int, loss: float = 0) -> None:
        subprocess.run(["cc", "-O2", "-o", ROOT / "packets", pathlib.Path(__file__).with_name("packets.c")], check=True)
        reader, self.pipe = os.pipe()
        with open(ROOT / "packets.log", "w") as log:
            spawn(ROOT / "packets", delay_ms, int(loss * 10_000), stdin=reader, stdout=log)
        need(subprocess.run(["sh", "-c", f"sleep 0.5; grep -q ready {ROOT}/packets.log"], check=False).returncode == 0, "no TUN device")

    def tell(self, *words: object) -> None:
        os.write(self.pipe, f"{' '.join(map(str, words))}\n".encode())

    def node(self, name: str, *flags: object, listens: bool = False) -> Node:
        node = Node(name, *flags)
        own, node.address = f"127.31.0.{len(NODES)}", f"127.31.1.{len(NODES)}:21400"
        node.flags += ["--dial-from", own, *(["--listen", f"{own}:21400", "--advertise", node.address] if listens else [])]
        return node

    def cut(self, one: Node, other: Node, is_cut: bool = True) -> None:
        self.tell("way", NODES.index(one), NODES.index(other), int(is_cut))
        self.tell("way", NODES.index(other), NODES.index(one), int(is_cut))
