"""With two copies asked for, a payment succeeds if and only if two nodes have accepted it. The nodes have no links."""

import contextlib
import itertools
import re
import shutil
import signal
import socket

from harness import Node, Proxy
from once import submit


class Nameless(Proxy):
    """Behind it, a node answers as one of 0.3.0 does."""

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(re.sub(rb"tidewire-node: .*\r\n", b"", data))
        self.close([source, sink])


def pay(client: str, *addresses: str, patience_s: int = 3) -> list[str]:
    return submit(client, addresses, ["Ada pays Ben 10"], copies=2, patience_s=patience_s)


def is_at_both(ids: list[str], *nodes: Node) -> bool:
    return len(ids) == 1 and all(it.get(ids[0]) == 200 for it in nodes)


def one_node_at_two_addresses_is_one(client: str) -> bool:
    node = Node("node").start()
    named, nameless, also_nameless = (kind(lambda: node.api).address for kind in (Proxy, Nameless, Nameless))
    pairs = [(node.api, named), (node.api, nameless), (nameless, also_nameless)]
    return not any(pay(client, *pair) for pair in pairs) and node.status()["transactions"] == len(pairs)


def a_node_that_restarts_in_between_is_one(client: str) -> bool:
    node = Node("node").start()

    def after_a_restart() -> str:
        node.kill()
        return str(node.start().api)

    return not pay(client, node.api, Proxy(after_a_restart).address) and node.status()["transactions"] == 1


def clones_of_one_folder_are_two(client: str) -> bool:
    original, clone = Node("original").start(), Node("clone")
    original.stop()
    shutil.copytree(original.folder, clone.folder)
    return is_at_both(pay(client, original.start().api, clone.start().api, patience_s=30), original, clone)


def nodes_that_give_no_name_are_two(client: str) -> bool:
    one, two = Node("one").start(), Node("two").start()
    addresses = Nameless(lambda: one.api).address, Nameless(lambda: two.api).address
    return is_at_both(pay(client, *addresses, patience_s=30), one, two)


def a_node_that_starts_meanwhile_counts(client: str) -> bool:
    one, two = Node("one").start(), Node("two")
    late = Proxy(lambda: two.api if two.process else two.start().api)
    return is_at_both(pay(client, one.api, late.address, patience_s=30), one, two)


def a_silent_node_is_waited_for_only_once(client: str) -> bool:
    one, silent, two = (Node(name).start() for name in ("one", "silent", "two"))
    silent.process.send_signal(signal.SIGSTOP)
    tries = itertools.count()
    counting = Proxy(lambda: (next(tries), silent.api)[1])
    ids = submit(client, [one.api, counting.address, two.api], [f"{it:400}" for it in range(10_000)], copies=2)
    return len(ids) == 10_000 and next(tries) <= 2


CHECKS = [
    one_node_at_two_addresses_is_one,
    a_node_that_restarts_in_between_is_one,
    clones_of_one_folder_are_two,
    nodes_that_give_no_name_are_two,
    a_node_that_starts_meanwhile_counts,
    a_silent_node_is_waited_for_only_once,
]
