"""N491: A partition heals even if each side has replaced all its links, as long as some node remembers a peer on the other side (PS2).

A gateway with two outbound links joins its site to another. The way there refuses connections, so it links to stand-ins in its own site.
Those die, and so do the next. At the heal it must link across, and stay so when they come back. With --discovery all nodes have that on.
"""

import signal
import sys
import time

from harness import ROOT, Node, Proxy, make, need, say, until

SLOTS, ROUNDS = 2, 2
FLAGS = [] if "--discovery" in sys.argv else ["--no-discovery"]
is_cut = False
far_site = [Node("far", "--no-discovery", listens=True) for _ in range(SLOTS)]
own_site = [Node("own", *FLAGS, listens=True) for _ in range((ROUNDS + 1) * SLOTS)]
for site in far_site, own_site:
    for node in site:
        node.start(*(it for it in site if it is not node))
across, seeds = [Proxy(lambda it=it: None if is_cut else it.address) for it in far_site], ROOT / "seeds"
seeds.write_text("".join(f"{it.address}\n" for it in across))
gateway = Node("gateway", *FLAGS, "--outbound", str(SLOTS), "--seeds-file", seeds).start()


def stand_ins() -> list[Node]:
    dialled = {it["dialled"] for it in gateway.status()["links"]}
    return [it for it in own_site if it.address in dialled and it.process.poll() is None]


need(until(lambda: len(gateway.status()["links"]) == SLOTS), "the gateway did not link")
seeds.write_text("".join(f"{it.address}\n" for it in across + own_site))
gateway.process.send_signal(signal.SIGHUP)
time.sleep(2)
is_cut = True
for way in across:
    way.close()
dead: list[Node] = []
for turn in range(ROUNDS + 1):
    need(until(lambda: len(stand_ins()) == SLOTS), "the links were not replaced")
    time.sleep(2)
    for node in stand_ins() if turn < ROUNDS else []:
        node.kill()
        dead.append(node)

gateway.pay(payment := make())
is_cut = False
has_healed = until(lambda: far_site[0].holds(payment), 30, 0.5)
for node in dead:
    node.start()
time.sleep(5)
gateway.pay(later := make())
has_lasted = until(lambda: far_site[0].holds(later), 10, 0.5)
say(f"it has healed: {has_healed}, and stays so: {has_lasted}")
sys.exit(0 if has_healed and has_lasted else 1)
