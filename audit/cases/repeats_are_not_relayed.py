"""T95: repeats with `until=relayed` get `relayed: false` on a healthy, idle network.

A node that only dials has three healthy peers. A payer has had 8,000 payments accepted, which all peers hold. 20 s later it sends them again with
`until=relayed`, in eight batches at once, as docs/api.md says to. The case fails if any is not `relayed`. With --control the eight batches are new payments.
"""

import concurrent.futures

from harness import *

peers = [Node("peer", "--no-discovery", listens=True).start()]
peers += [Node("peer", "--no-discovery", peers[0], listens=True).start() for _ in range(2)]
node = Node("node", "--no-discovery", *peers).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
paid = node.accept([make() for _ in range(8000)])
time.sleep(20)
need(all(it.status()["transactions"] == 8000 for it in peers))
threads, is_over = concurrent.futures.ThreadPoolExecutor(200), False


def ask(at):
    batch = [make() for _ in range(1000)] if CONTROL else paid[at : at + 1000]
    return sum(it.get("relayed") is not True for it in node.json("/v1/batches?until=relayed", framed(batch)).get("results", [{}] * 1000))


def delay():
    code, began = node.submit(fresh := make()), time.time()
    return code, code == "accepted" and until(lambda: all(it.holds(fresh) for it in peers), 30, 0.1) and round(time.time() - began, 1)


def pay_meanwhile():
    delays = []
    while not is_over:
        delays.append(threads.submit(delay))
        time.sleep(0.25)
    return [it.result() for it in delays]


payer, failed = threads.submit(pay_meanwhile), 0
for _ in range(int(os.environ.get("ROUNDS", 1))):
    failed += (count := sum(threads.map(ask, range(0, 8000, 1000))))
    say(f"{count} of 8,000 were not relayed, and `unbroadcast` is {node.status()['unbroadcast']}")
is_over = True
delays = payer.result()
say(f"of {len(delays)} new payments meanwhile, {sum(code != 'accepted' for code, _ in delays)} were refused, and the slowest took {sorted(it for _, it in delays)[-8:]} s to reach all peers")
sys.exit(failed > 0)
