"""T85: While a backlog leaves a capped seed, what it newly accepts reaches only one of its diallers. It says `busy` to nobody.

`seed` (--max-upload 200kB) has three diallers. During a cut of 12 s it accepts 6 MB. From 3 s after the heal it is offered ten plain payments
of 400 B a second for 40 s: 6% of the cap with a copy for each dialler. With --control it accepts nothing during the cut.
"""

from harness import *

is_cut = False
seed = Node("seed", "--no-discovery", "--max-upload", os.environ.get("CAP", "200kB"), listens=True).start()
lines = [Proxy(lambda: None if is_cut else seed.address) for _ in range(int(os.environ.get("DIALLERS", 3)))]
diallers = [Node("dialler", "--no-discovery", line).start() for line in lines]
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(2)
is_cut = True
for line in lines:
    line.close()
time.sleep(1)
for _ in range(0 if CONTROL else int(os.environ.get("MB", 6))):
    seed.accept([make(size=10_000) for _ in range(100)])
time.sleep(11)
is_cut = False
need(until(lambda: seed.status()["peers"]["inbound"] == len(lines)))
time.sleep(3)

began, accepted_at = time.time(), {}
for turn in range(400):
    time.sleep(max(0, began + turn / 10 - time.time()))
    accepted_at.update(dict.fromkeys(map(id_of, seed.accepted([make()])), now()))
time.sleep(11)
need(accepted_at, "nothing was accepted")
worst = 0
for node in diallers:
    listed = map(json.loads, node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
    admitted_at = {it["id"]: it["admitted_at_ms"] for it in listed}
    took = sorted((admitted_at.get(it, now()) - at) / 1000 for it, at in accepted_at.items())
    missing, p99 = sum(it not in admitted_at for it in accepted_at), took[len(took) * 99 // 100]
    say(f"{len(took)} of 400 accepted; p50 {took[len(took) // 2]} s, p99 {p99} s; {missing} have not come 11 s after the load")
    worst = max(worst, p99)
sys.exit(1 if worst > 10 else 0)
