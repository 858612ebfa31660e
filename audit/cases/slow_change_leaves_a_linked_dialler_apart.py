"""W192: a listener that changes its settings minutes after two others, which have linked meanwhile, gets what they hold a minute late.

In each of six networks a dialler knows the listener only from its book. It and a second listener are given another `ttl`, and it
accepts a payment. Five minutes later the first listener follows. It must not answer 404 for that payment, and must have it within 30 s.
"""

import concurrent.futures
import subprocess
import sys
import time

from harness import BINARY, Node, make, need, say, until

NEW = ["--ttl", "3h"]


def change(node: Node, *seeds: Node) -> None:
    node.stop()
    subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *NEW], capture_output=True, check=True)
    node.start(*NEW, *seeds)


def is_sound(network: int) -> bool:
    late, early = (Node(f"{name}-{network}", listens=True).start() for name in ("late", "early"))
    dialler = Node(f"dialler-{network}").start(late)
    need(until(dialler.is_ready), "the dialler is not ready")
    time.sleep(3)
    change(early)
    change(dialler, early)
    payment = dialler.accept([make()])[0]
    need(until(lambda: early.holds(payment)), "the first two have not linked")
    time.sleep(300 + 7 * network)
    change(late)
    began, denials = time.time(), 0
    while (status := late.get(payment)) != 200 and time.time() - began < 100:
        denials += status == 404
        time.sleep(0.1)
    say(f"it came after {time.time() - began:.0f} s, and was denied {denials} times")
    return not denials and time.time() - began < 30


with concurrent.futures.ThreadPoolExecutor(6) as pool:
    sys.exit(0 if all(list(pool.map(is_sound, range(6)))) else 1)
