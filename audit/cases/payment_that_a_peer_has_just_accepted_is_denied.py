"""W184: a node denies a payment that a linked peer has just accepted: by a 404, by one after a wait, or by `clock` for a repeat.

The line takes 150 ms each way, and the peer is the outbound one and the inbound one in turn.
"""

import sys
import time

from delay import Line
from harness import Node, id_of, make, need, now, say, until

ERROR_MS = 120_000

listener = Node("listener", "--no-discovery", listens=True).start()
line = Line(lambda: listener.address)
line.delay_s = 0.15
dialler = Node("dialler", "--no-discovery", line).start()
answers: list[int | str] = []
for holder, node in [(listener, dialler), (dialler, listener)] * 2:
    need(until(lambda: listener.get(make()) == dialler.get(make()) == 404), "the nodes deny nothing")
    for query in ("", "?wait=1ms"):
        answers.append(node.ask(f"/v1/transactions/{id_of(*holder.accept([make()]))}{query}")[0])
    aging = make(created=now() - ERROR_MS + 60)
    if holder.submit(aging) == "accepted":
        time.sleep(0.07)
        answers.append(node.submit(aging))
    need(until(lambda node=node: node.submit(make(created=now() - 2 * ERROR_MS)) == "clock"), "an old stamp never gets `clock`")
say(answers)
sys.exit(1 if 404 in answers or "clock" in answers else 0)
