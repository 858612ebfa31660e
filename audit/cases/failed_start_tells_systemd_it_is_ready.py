"""H514: a node that cannot start first sends READY=1, so `systemctl start` succeeds. And an abstract NOTIFY_SOCKET is never told."""

import socket
import sys

from harness import HOST, ROOT, Node, is_listening, need, say


def manager_of(node: Node, name: str) -> socket.socket:
    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(name.replace("@", "\0"))
    node.environment["NOTIFY_SOCKET"] = name
    return manager


def is_told_ready(manager: socket.socket, seconds: float) -> bool:
    manager.settimeout(seconds)
    try:
        return b"READY=1" in manager.recv(1000)
    except TimeoutError:
        return False


verdicts = []
for name in (str(ROOT / "notify"), f"@notify-{HOST}"):
    node = Node("node", listens=True)
    manager = manager_of(node, name)
    for address in (node.api, node.address):
        with socket.create_server((HOST, int(address.split(":")[1]))):
            node.launch()
            need(node.process.wait(60) != 0, "the node has started")
        verdicts.append(not is_told_ready(manager, 0.01))
    node.launch()
    verdicts.append(is_told_ready(manager, 19) and is_listening(node.api))
say(verdicts)
sys.exit(not all(verdicts))
