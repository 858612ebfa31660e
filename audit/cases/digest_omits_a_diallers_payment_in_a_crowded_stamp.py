"""W303: 400,000 payments share one stamp. A dialler accepts one more while it is cut off, and is restarted; its listener gains others. Once they are
linked again, the listener gives a whole digest without that payment, though the dialler answers every question at once.

With --control the stamps are spread over a minute.
"""

import random
import sys
import time

from harness import CONTROL, NODES, Node, Proxy, framed, make, need, now, say, until

STAMP = now()


def restore(nodes: list[Node], count: int) -> None:
    for _ in range(count // 1000):
        batch = framed([make(size=60, created=STAMP - CONTROL * random.randrange(60_000)) for _ in range(1000)])
        for node in nodes:
            need(until(lambda node=node, batch=batch: node.ask("/v1/imports", batch)[1].count(b'"accepted"') == 1000), "an import was refused")


whole = Node("whole", "--no-discovery", listens=True).start()
asked = Node("asked", "--no-discovery", whole, listens=True).start()
is_cut = False
way = Proxy(lambda: None if is_cut else asked.address)
dialler = Node("dialler", "--no-discovery", way).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
restore(NODES, total := 400_000)

for _ in range(3):
    is_cut = True
    way.close()
    need(until(lambda: len(asked.status()["links"]) == 1), "the link did not end")
    dialler.pay(make(created=STAMP))
    restore([asked, whole], 20_000)
    total += 20_001
    dialler.kill()
    dialler.start()
    time.sleep(8)
    is_cut = False
    need(until(lambda: len(asked.status()["links"]) == 2), "the link did not come back")
    digest = asked.json("/v1/digest")
    say(f"{total} have been accepted, and the digest is {digest}")
    if is_short := digest.get("count", total) < total:
        break
    need(until(lambda total=total: {it.status()["transactions"] for it in NODES} == {total}, 60), "they did not heal")
print("a whole digest left out what a linked peer had accepted" if is_short else "no digest was short")
sys.exit(int(is_short))
