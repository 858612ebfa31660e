"""N6: Eight listeners in two zones, whose public addresses come from the same two /16s. Their seed is a name that has
all their addresses. The zones are cut apart for 90 s. Each node replaces its lost peers from its own zone, and so
from their /16s. After the heal it turns the lost peers down as `SameRange`, and never dials them again. Both halves
are ready, and answer 404 for each other's payments. With --control each listener has a /16 of its own. It needs
`unshare -Urnm` and `ip`.
"""

import subprocess
import sys
import time

from harness import CONTROL, NODES, ROOT, Node, isolate, make, need, run, until

isolate()


zones = [[f"11.{4 * zone + at if CONTROL else at % 2}.{zone}.{at + 1}" for at in range(4)] for zone in (0, 1)]
everyone = [it for pair in zip(*zones) for it in pair]
for it in everyone:
    run(f"ip address add {it}/32 dev lo")
run("ip rule add preference 100 lookup local")
run("ip rule del preference 0")
(ROOT / "hosts").write_text("".join(f"{it} seed.example.org\n" for it in everyone))
subprocess.run(["mount", "--bind", ROOT / "hosts", "/etc/hosts"], check=True)
for it in everyone:
    Node(it, "--listen", f"{it}:7400", "--dial-from", it, "--seed", "seed.example.org:7400").start()
first = make()
need(
    until(lambda: all(node.is_ready() for node in NODES), 30) and NODES[0].accepted([first]), "the nodes are not ready"
)
need(until(lambda: all(node.holds(first) for node in NODES), 30), "they are not one network")
time.sleep(10)


def cut(verb):
    for one in zones[0]:
        for other in zones[1]:
            run(f"ip rule {verb} preference 10 from {one} to {other} blackhole")
            run(f"ip rule {verb} preference 10 from {other} to {one} blackhole")


def report(when):
    answers = [node.get(it) for it in payments for node in NODES]
    print(
        f"{when}: {answers.count(404)} of {len(answers)} look-ups get 404, and {sum(it.is_ready() for it in NODES)} of 8 nodes are ready"
    )


cut("add")
payments = [it for node in NODES for it in node.accepted([make()])]
time.sleep(90)
report("during the cut")
cut("del")
is_whole = lambda: all(node.holds(it) for it in payments for node in NODES)
has_healed = until(is_whole, 30, 0.5)
report("healed" if has_healed else "30 s after the heal")
if not has_healed:
    until(is_whole, 90, 2)
    report("120 s after the heal")
sys.exit(int(not has_healed))
