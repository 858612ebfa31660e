"""W1960: Three listeners dial each other. A gateway dials one of them, over a line of 100 kB/s. It is cut off for some seconds, and
accepts 300 payments of 30 kB. After the heal its listener is fetching them, says so in `may_lack`, and refuses to deny any.
But it answers its own peers' questions with a plain no, though it lacks the gateway's. So those give 404 for accepted payments.

With --uncut the line is only thin, and never cut. With --control the same bytes are in payments of 400 B.
"""

import json
import random
import sys
import time

from harness import CONTROL, Node, free_address, id_of, make, need, say, until
from thin_line import Line

SIZE = 400 if CONTROL else 30_000
IS_CUT = "--uncut" not in sys.argv

first = Node("first", "--no-discovery", listens=True)
other = Node("other", "--no-discovery", first, listens=True)
listener = Node("listener", "--no-discovery", first, other, listens=True)
other.flags.append(listener)
nowhere = free_address()
is_open = True
line = Line(lambda: listener.address if is_open else nowhere, 4000)
gateway = Node("gateway", "--no-discovery", line)
nodes = [it.start() for it in (first, other, listener, gateway)]
need(until(lambda: all(it.get(make()) == 404 for it in nodes)))
gateway.pay(make())
time.sleep(3)

if IS_CUT:
    is_open = False
    line.close()
    time.sleep(4)
line.rate = 100_000
ids: list[str] = []
for _ in range(min(23, 9_000_000 // SIZE // 100)):
    ids += map(id_of, gateway.accepted([make(size=SIZE) for _ in range(1000 if CONTROL else 100)]))
need(len(ids) >= 100, "too few were accepted")
time.sleep(5 if IS_CUT else 0)
is_open = True
need(until(lambda: listener.status()["transactions"] > 3, 30), "the backlog did not begin")
began = time.time()
time.sleep(8)

denied = 0
while time.time() < began + 40:
    listed = listener.ask("/v1/admissions?follow=false&partial=true")[1]
    held = {json.loads(it)["id"] for it in listed.splitlines()}
    asked = random.choice([it for it in ids if it not in held])
    answer = other.get(asked)
    if answer == 404:
        own, status = listener.get(asked), listener.status()
        reasons = sorted({it["reason"] for it in status["may_lack"]})
        say(
            f"{time.time() - began:.0f} s into the backlog: 404 at the listener's peer, {own} at the listener;", reasons
        )
        denied += own != 404
    time.sleep(1)
say(denied, "accepted payments were denied, of", len(ids))
sys.exit(int(denied > 0))
