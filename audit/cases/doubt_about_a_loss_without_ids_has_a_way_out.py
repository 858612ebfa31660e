"""W1500, W1503: Each way in which the doubt about a loss without IDs ends. Nothing is denied until it has.

- An earlier peer that has been restarted comes back, after the node has caught up with a new one. It listens, or only dials.
- One of three nodes is killed under load, and its newest segment is cut. Its peers stay up.
- Three nodes start afresh together, and one of them imports its old pool and removes it.
- A backup brings back a sealed segment, and no earlier peer is left.
- The operator gives the loss up.
"""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, ROOT, Node, make, need, say, until

FLAGS = ("--no-discovery",)


def all_answer(*nodes: Node) -> bool:
    return bool(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in nodes), 40, 0.2))


def all_refuse(payment: bytes, *nodes: Node) -> bool:
    need(until(lambda: all(it.is_ready() for it in nodes), 60), "not ready")
    is_refused = not until(lambda: any(it.get(payment) != 503 for it in nodes), 3, 0.2)
    reasons = [it["reason"] for it in nodes[0].status()["may_lack"]]
    is_explained = any(words in it for it in reasons for words in ("has lost", "may itself lack", "have named"))
    return is_refused and is_explained and "slow" not in str(reasons)


def cut(node: Node) -> None:
    os.truncate(max(node.segments(), key=lambda it: it.stat().st_size), 3000)


def command(*words: object) -> None:
    need(subprocess.run([BINARY, *map(str, words)], capture_output=True, check=False).returncode == 0, words)


def deserted(name: str, peer_listens: bool = False) -> tuple[Node, Node, list[bytes]]:
    """A stopped node, and the stopped peer from which it has had payments."""
    node = Node(name, *FLAGS, listens=True)
    peer = Node(f"{name}-peer", *FLAGS, *([] if peer_listens else [node]), listens=peer_listens)
    node.flags += [peer] if peer_listens else []
    need(all_answer(node.start(), peer.start()))
    payments = peer.accept([make() for _ in range(100)])
    need(until(lambda: node.get(payments[-1]) == 200) and all_answer(node, peer))
    need(peer.stop() == 0 and node.stop() == 0)
    return node, peer, payments


def by_an_earlier_peer(peer_listens: bool) -> bool:
    node, peer, payments = deserted(f"returns-{peer_listens}", peer_listens)
    cut(node)
    new = Node(f"new-{peer_listens}", *FLAGS, node.start()).start()
    return all_refuse(payments[-1], node, new) and all_answer(peer.start(), node, new) and new.get(payments[-1]) == 200


def by_forgetting() -> bool:
    node, _, payments = deserted("forgets")
    cut(node)
    new = Node("forgets-new", *FLAGS, node.start()).start()
    is_refused = all_refuse(payments[-1], node, new)
    command("forget", "missing", "--api", node.api, "--api-token-file", node.folder / "admin-token")
    return is_refused and all_answer(node, new)


def by_a_backup() -> bool:
    node, _, payments = deserted("restores")
    node.start()
    need(until(lambda: any(node.pool.glob("shares-*"))) and node.stop() == 0)
    shutil.copytree(node.pool, ROOT / "backup")
    max(node.segments(), key=lambda it: it.stat().st_size).unlink()
    new = Node("restores-new", *FLAGS, node.start()).start()
    is_refused = all_refuse(payments[-1], node, new)
    command("import", ROOT / "backup", "--api", node.api)
    return is_refused and all_answer(node, new)


def three(name: str) -> list[Node]:
    nodes = [Node(f"{name}-{number}", *FLAGS, listens=True) for number in range(3)]
    for node in nodes:
        node.flags += [it for it in nodes if it is not node]
        node.start()
    need(all_answer(*nodes))
    return nodes


def beside_healthy_peers() -> bool:
    first, victim, third = three("killed")
    payments = [it for node in (first, victim, third) * 20 for it in node.accept([make() for _ in range(20)])]
    need(until(lambda: first.status()["transactions"] == len(payments)))
    victim.kill()
    cut(victim)
    return all_answer(first, victim.start(), third) and victim.status()["transactions"] == len(payments)


def by_one_import() -> bool:
    nodes = three("afresh")
    payments = nodes[0].accept([make() for _ in range(100)])
    need(until(lambda: all(it.get(payments[-1]) == 200 for it in nodes)) and all_answer(*nodes))
    for node in nodes:
        need(node.stop() == 0)
        node.pool.rename(node.folder / "pool.1")
    is_refused = all_refuse(payments[0], *[it.start() for it in nodes])
    command("import", nodes[1].folder / "pool.1", "--api", nodes[1].api)
    shutil.rmtree(nodes[1].folder / "pool.1")
    return is_refused and all_answer(*nodes) and all(it.get(payments[0]) == 200 for it in nodes)


with ThreadPoolExecutor(6) as threads:
    trials = {it.__name__: threads.submit(it) for it in (by_forgetting, by_a_backup, beside_healthy_peers, by_one_import)}
    trials |= {f"a peer that listens: {it}": threads.submit(by_an_earlier_peer, it) for it in (False, True)}
    outcomes = {name: it.result() for name, it in trials.items()}
say(outcomes)
sys.exit(int(not all(outcomes.values())))
