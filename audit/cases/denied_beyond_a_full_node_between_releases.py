"""All: During an upgrade, what lies beyond a full node is never denied, and arrives once there is a direct link.

Between releases only a direct link carries. The holder, the full node and the node that is asked are of this release and of
$TIDEWIRE_0_2_1, in each mixed arrangement. The last also dials a node that lacks nothing that it knows of, and the network is quiet.
"""

import concurrent.futures
import itertools
import os
import sys
import time

from harness import BINARY, Node, make, need, say, until

PROGRAMS = {"new": BINARY, "old": os.environ["TIDEWIRE_0_2_1"]}


def start(releases: tuple[str, ...]) -> list[Node]:
    first, second, third = (PROGRAMS[it] for it in releases)
    name = "-".join(releases)
    middle = Node(f"middle-{name}", "--no-discovery", "--max-pool-size", "16MiB", listens=True, program=second).start()
    holder = Node(f"holder-{name}", "--no-discovery", middle, program=first).start()
    whole = Node(f"whole-{name}", "--no-discovery", listens=True, program=third).start()
    asked = Node(f"asked-{name}", "--no-discovery", middle, whole, listens=True, program=third).start()
    return [holder, middle, asked, whole]


def is_sound(releases: tuple[str, ...], nodes: list[Node]) -> bool:
    holder, middle, asked, whole = nodes
    need(until(lambda: all(it.is_ready() for it in nodes)), "they are not ready")
    for _ in range(10):
        asked.accept([make(size=50_000) for _ in range(50)])
    need(until(lambda: middle.submit(make()) == "busy" and not middle.is_ready()), "the pool in the middle did not fill")
    time.sleep(10)
    payments = holder.accept([make() for _ in range(100)])
    time.sleep(10)
    need(not middle.holds(payments[-1]), "the pool in the middle had room after all")
    is_denied = until(lambda: asked.get(payments[-1]) == 404, 30, 0.5)
    has_crossed = asked.holds(payments[-1])
    holder.stop()
    holder.start(whole)
    has_arrived = until(lambda: all(map(asked.holds, payments)), 30, 0.5)
    has_breach = any("broke the protocol" in it.log.read_text() for it in nodes)
    say(releases, f"denied: {is_denied}, crossed: {has_crossed}, arrived: {has_arrived}, breach: {has_breach}")
    return has_arrived and not is_denied and not has_breach


arrangements = [it for it in itertools.product(PROGRAMS, repeat=3) if len(set(it)) > 1]
with concurrent.futures.ThreadPoolExecutor(len(arrangements)) as pool:
    sys.exit(0 if all(list(pool.map(is_sound, arrangements, list(map(start, arrangements))))) else 1)
