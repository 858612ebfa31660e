"""T80: With no fault, of two listeners that are joined only by a node that dials both, one says `busy` to nine in ten of 300 payments a second.

Default settings. Each listener's clients submit 300 a second. In the control the second listener has the first as a seed.
"""

from harness import *

RATE, SECONDS = int(os.environ.get("RATE", 300)), 30
a = Node("a", listens=True).start()
b = Node("b", *[a] * CONTROL, listens=True).start()
dialler = Node("dialler", a, b).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
began, codes = time.time(), {a: [], b: []}


def pay(node):
    for turn in range(SECONDS * 20):
        codes[node] += node.batch([make() for _ in range(RATE // 20)])
        time.sleep(max(0, began + turn / 20 - time.time()))


wallets = [threading.Thread(target=pay, args=(it,)) for it in (a, b)]
for it in wallets:
    it.start()
while "--trace" in sys.argv and time.time() - began < 8:
    say([(s["unbroadcast"], bool(s["busy"])) for s in (a.status(), b.status())], [[k for k, v in l.items() if v is True] for l in dialler.status()["links"]], dialler.status()["transactions"])
    time.sleep(0.25)
for it in wallets:
    it.join()
for node in (a, b):
    say(f"{node.folder.name}: {codes[node].count('busy')} of {len(codes[node])} busy, {node.cpu_seconds():.1f} s of CPU; {node.status()['busy']}")
if "--trace" in sys.argv:
    print([l for l in dialler.ask("/metrics")[1].decode().splitlines() if "event" in l and l[0] != "#" and not l.endswith(" 0")])
sys.exit(any(it.count("busy") > len(it) / 100 for it in codes.values()))
