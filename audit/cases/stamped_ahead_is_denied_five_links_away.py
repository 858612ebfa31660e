"""W162: A payment that was stamped ahead, and whose time has just come, is still denied after nodes start together among many late stamps.

Six nodes form a chain. The first alone holds 900 payments, stamped from 0 to 28 s ahead. The others start together, under $RATE (400) tx/s of which $LATE (0.6) are
up to 50 s off. The middle link is thin for the first $HOLD (2.5) s. No node may deny one of the 900. It is a race, so there are up to $ROUNDS (12) rounds.
In the control the 900 are stamped from 0 to 28 s behind.
"""

import random

from harness import *

RATE, LATE, HOLD, ROUNDS, AT = (float(os.environ.get(*it)) for it in (("RATE", 400), ("LATE", 0.6), ("HOLD", 2.5), ("ROUNDS", 12), ("AT", 2)))
is_thin, loaded = [False], []


class Thin(Proxy):
    def copy(self, source, sink):
        try:
            while data := source.recv(1000):
                sink.sendall(data), is_thin[0] and time.sleep(len(data) / 6000)
        except OSError:
            pass
        self.close([source, sink])


def load():
    stamp = lambda: now() + (random.randint(-50_000, 50_000) if random.random() < LATE else 0)
    while True:
        for node in random.sample(loaded[:], min(1, len(loaded))):
            node.batch([make(size=120, created=stamp()) for _ in range(int(RATE) // 25)])
        time.sleep(0.04)


def play():
    nodes = [Node(f"n{at}", "--no-discovery", listens=True) for at in range(6)]
    for at, (dialler, listener) in enumerate([(1, 0), (1, 2), (3, 2), (4, 3), (5, 4)]):
        nodes[dialler].flags.append(Thin(lambda it=nodes[listener]: it.address) if at == AT else nodes[listener])
    [it.start() for it in nodes]
    need(until(lambda: all(it.is_ready() for it in nodes), 40))
    loaded[:] = nodes[int(AT) + 1 :]
    time.sleep(3)
    [it.process.terminate() for it in nodes[1:]], [it.process.wait() for it in nodes[1:]]
    hers = nodes[0].accept([make(size=133, created=now() + (-31 if CONTROL else 31) * at) for at in range(900)])
    nodes[0].stop(), nodes[0].start(), time.sleep(1)
    is_thin[0] = True
    [it.launch() for it in nodes[1:]]
    began, waiting, denied = time.time(), nodes[:0:-1], []
    age = lambda it: now() - int.from_bytes(it[1:9], "big")
    while waiting and not denied and time.time() < began + 60:
        is_thin[0] = time.time() < began + HOLD
        for node in [it for it in waiting if it.get(make()) == 404]:
            waiting.remove(node)
            denied = [it for it in sorted(hers, key=lambda it: abs(age(it) - 800))[:150] if node.get(it) == 404]
            if denied:
                say(f"{time.time() - began:.1f} s after the start {node.folder.name} denies {len(denied)}, aged {min(map(age, denied))} to {max(map(age, denied))} ms.")
                say("all nodes answer", [it.get(denied[-1]) for it in nodes], "ready:", [it.is_ready() for it in nodes])
                until(lambda: all(node.get(it) != 404 for it in denied)), say(f"that has ended at {time.time() - began:.1f} s")
                break
        time.sleep(0.02)
    denied or say("nothing was denied")
    loaded.clear(), [it.kill() for it in nodes]
    return denied


threading.Thread(target=load, daemon=True).start()
sys.exit(any(play() for _ in range(int(ROUNDS))))
