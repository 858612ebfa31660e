"""T20: A listener stops saying what is absent when its only outbound peer falls silent, though a whole inbound peer still answers.

With --control it is killed instead, which closes its links.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

seed = Node("seed", "--no-discovery", listens=True).start()
node = Node("listener", "--no-discovery", seed, listens=True).start()
dialler = Node("dialler", "--no-discovery", seed, node).start()
need(until(lambda: seed.is_ready() and node.is_ready() and dialler.is_ready()))
time.sleep(10)
seed.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
doubts = []
for tenth in range(150):
    dialler.submit(make())
    doubts += [tenth / 10] * (node.get(make()) != 404)
    time.sleep(0.1)
say(f"{len(doubts)} of 150 answers were not 404", *doubts[:1], *doubts[-1:])
sys.exit(1 if doubts else 0)
