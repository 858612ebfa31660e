"""W282: After a dialler's short pause, a listener gives digests without asking it, and leaves out what it has accepted since.

The dialler has been of use before, and has --max-upload. It is paused for 4 s while a client asks the listener for a digest. Once it
runs again it accepts 40 large payments, and the client asks again. With --control it is not paused.
"""

import json
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Node, make, need, say, until


def trial(nodes: tuple[Node, Node, Node]) -> bool:
    seed, listener, dialler = nodes
    for node in nodes:
        node.start()
    need(until(lambda: all(it.is_ready() for it in nodes)), "the nodes are not ready")
    first = dialler.pay(make())
    need(until(lambda: seed.holds(first) and listener.ask("/v1/digest")[0] == 200), "the listener gives no digest")
    time.sleep(3)
    if not CONTROL:
        dialler.process.send_signal(signal.SIGSTOP)
    threading.Thread(target=listener.ask, args=["/v1/digest"]).start()
    time.sleep(4)
    dialler.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    count = listener.json("/v1/lookups?peers=true", json.dumps({"ids": [first]}).encode())["results"][0]
    need(count["peers_holding"] == 2, "the dialler does not answer")
    need(len(dialler.accepted([make(size=30_000) for _ in range(40)])) == 40, "the payments were not accepted")
    began = time.time()
    status, body = listener.ask("/v1/digest")
    say(f"41 accepted; the digest is {status}, with a count of {json.loads(body).get('count')}, after {time.time() - began:.1f} s")
    return status == 200 and json.loads(body)["count"] < 41


def network() -> tuple[Node, Node, Node]:
    seed = Node("seed", "--no-discovery", listens=True)
    listener = Node("listener", "--no-discovery", seed, listens=True)
    return seed, listener, Node("dialler", "--no-discovery", listener, "--max-upload", "128KiB")


wrong = sum(ThreadPoolExecutor(4).map(trial, [network() for _ in range(4)]))
print(f"digests without payments that a linked, answering peer had accepted: {wrong} of 4")
sys.exit(1 if wrong else 0)
