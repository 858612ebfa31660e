"""T105: With right clocks, a listener that is retired cleanly just after another's short cut leaves all nodes without digests.

Three listeners dial each other, and take 400 payments a second. B is cut off for 5 s. Soon after the heal, A gets SIGTERM,
hands over, and stays away. B and C hold the same, and refuse whole digests until those stamps expire.
It is a race, so six such networks run side by side. With --control, A is stopped 10 s after the heal.
"""

import queue
import random
import socket
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, make, need, say, until


class Line(Proxy):
    """It takes 20 ms, and passes nothing while its network is cut."""

    def __init__(self, node, is_open):
        self.is_open = is_open
        super().__init__(lambda: node.address)

    def copy(self, source, sink):
        held = queue.Queue()
        in_thread(self.deliver, held, sink)
        try:
            while data := source.recv(1 << 16):
                held.put((time.time() + 0.02, data))
        except OSError:
            pass
        held.put((0, b""))

    def deliver(self, held, sink):
        try:
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                self.is_open.wait()
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def in_thread(function, *words):
    thread = threading.Thread(target=function, args=words, daemon=True)
    thread.start()
    return thread


def pay(node, is_over):
    while not is_over.wait(random.expovariate(40)):
        node.batch([make() for _ in range(3)])


def play(a, b, c, is_open, gap):
    is_over = threading.Event()
    wallets = [in_thread(pay, node, is_over) for node in (a, b, c)]
    time.sleep(6)
    is_open.clear()
    time.sleep(5)
    is_open.set()
    time.sleep(10 if CONTROL else gap)
    a.stop()
    time.sleep(3)
    is_over.set()
    [it.join() for it in wallets]
    is_whole = until(lambda: all(node.ask("/v1/digest")[0] == 200 for node in (b, c)), 60, 0.5)
    are_same = b.ask("/v1/digest?partial=true") == c.ask("/v1/digest?partial=true")
    is_handed_over = a.has_handed_over()
    statuses = [node.ask("/v1/digest")[0] for node in (b, c)]
    say(f"stopped {10 if CONTROL else gap} s after the heal; handed over: {is_handed_over}; same pools: {are_same}; digests: {statuses}")
    verdicts.append(is_handed_over and are_same and not is_whole)


networks, verdicts, always = [], [], threading.Event()
always.set()
for gap in (0.1, 0.2, 0.3, 0.5, 0.7, 1.0):
    nodes, is_open = [Node(name, "--no-discovery", listens=True) for name in "abc"], threading.Event()
    is_open.set()
    for node in nodes:
        node.start(*[Line(it, is_open if nodes[1] in (node, it) else always) for it in nodes if it is not node])
    networks.append((*nodes, is_open, gap))
need(until(lambda: all(node.is_ready() for it in networks for node in it[:3])), "they are not ready")
[it.join() for it in [in_thread(play, *network) for network in networks]]
need(len(verdicts) == len(networks), "a network failed")
sys.exit(1 if any(verdicts) else 0)
