"""W288: A node that only dials, 150 ms away and with --max-upload 100kB, accepts 200 payments. A client looks them up at its listener with `peers=true`. The dialler
is killed just after its reply, and the client is told that a peer holds each. A moment later the listener calls those IDs absent.
With --control the first lookup has no `peers=true`, and the same reply is remembered.
"""
import collections
import json
import sys
import threading
import time

from delay import Line
from harness import CONTROL, NODES, Node, id_of, make, need, say, until

Line.delay_s = 0.15
listeners = [Node("listener", "--no-discovery", listens=True) for _ in range(3)]
for it in listeners:
    it.start(*[other for other in listeners if other is not it])
asked = listeners[0]
dialler = Node("dialler", "--no-discovery", "--max-upload", "100kB", Line(lambda: asked.address)).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
for _ in range(50):
    dialler.pay(make())
    time.sleep(0.1)
ids = [id_of(it) for it in dialler.accepted([make(size=2000) for _ in range(200)])]


def look_up(query: str = "") -> list[dict]:
    return asked.json(f"/v1/lookups{query}", json.dumps({"ids": ids}).encode())["results"]


threading.Timer(0.35, dialler.kill).start()
first = look_up("" if CONTROL else "?peers=true")
say("the first lookup, (state, peers_holding):", dict(collections.Counter((it["state"], it.get("peers_holding")) for it in first)))
proven = {it["id"] for it in first if it["state"] == "unknown" and (CONTROL or it["peers_holding"])}
need(len(proven) > 20, "the dialler has not said that it holds them, or they have come")
denied = set()
for pause in (2, 35):
    time.sleep(pause)
    results = look_up()
    denied |= {it["id"] for it in results if it["state"] == "absent"} & proven
    say("after its death:", dict(collections.Counter(it["state"] for it in results)), *[f"; a GET gives {asked.get(it)}" for it in list(denied)[:1]])
print(f"called absent after a peer had proven that it holds them: {len(denied)} of {len(proven)}")
sys.exit(int(bool(denied)))
