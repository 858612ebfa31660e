"""T257: A node with a sound disk is paused for 1 s while followers read its pool and children wait for their parents.
It tells the children that its disk does not answer. In the control the pauses last 0.5 s.
"""

import collections
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Node, make, say

node: Node = Node("node").start()
for _ in range(20):
    node.accept([make(size=4000) for _ in range(1000)])
node.stop()
node.start()


def follow() -> None:
    while True:
        node.ask("/v1/admissions?follow=false&sample=1000")


for _ in range(4):
    threading.Thread(target=follow, daemon=True).start()
answers: collections.Counter[str] = collections.Counter()
for _ in range(10):
    parents: list[bytes] = [make() for _ in range(10)]
    sent = [ThreadPoolExecutor().submit(node.json, "/v1/transactions", make([it])) for it in parents]
    time.sleep(1)
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.5 if CONTROL else 1)
    node.process.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    node.accept(parents)
    answers.update(it.result().get("detail", it.result()["code"]) for it in sent)
say(dict(answers))
sys.exit(int(any("disk" in it for it in answers)))
