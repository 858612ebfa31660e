"""W2047. RY1, RY10: a digest leaves out a payment that a linked and prompt peer has synced and has answered with `accepted`.

Four listeners carry 2,000 tx/s. A fifth dials them, and has a dialler of its own that knows no other. The fifth gets too little
processor time until it rests, and then has all that it wants again. In the seconds for which the rest goes on, a payment is imported
at the dialler. The resting node pulls it, and accepts it as a repeat. The four then give digests of that stamp without it.
(A plain submission with an older stamp shows it too, but rarely, since that is pushed onward.)

The resting node says `Resting` again only for its own admissions (relay/bodies.rs), not for what a peer brings, and a digest's round
has no leg at all for an excused peer (check/barrier.rs, `is_spared`). Even a stranger is to be heard if it replies within 1 s.
In the control the rest is over before the payment.
"""

import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import throttling
from harness import CONTROL, Node, framed, id_of, make, need, now, say, spawn, until

listeners: list[Node] = []
for _ in range(4):
    listeners.append(Node("listener", "--no-discovery", *listeners, listens=True).start())
resting = Node("resting", "--no-discovery", *listeners, listens=True).start()
leaf = Node("leaf", "--no-discovery", resting).start()
need(until(lambda: all(it.is_ready() for it in [*listeners, resting, leaf])))


def is_resting() -> bool:
    return b"fallen behind its peers" in resting.ask("/readyz")[1]


def attempt() -> int:
    end = throttling.load(listeners, 2000, lambda: make(size=200))
    time.sleep(3)
    quota = spawn(sys.executable, throttling.__file__, resting.process.pid, 0.25 * throttling.use_of(resting.process.pid))
    has_rested = until(is_resting, 25, 1)
    time.sleep(5)
    end.set()
    quota.kill()
    quota.wait()
    resting.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    if CONTROL:
        need(until(resting.is_ready, 60, 0.2))
    payment = make(created=now() - 30_000)
    stamp = int(id_of(payment)[:16], 16)
    need(leaf.ask("/v1/imports", framed([payment]))[0] == 200)
    need(until(lambda: resting.json(f"/v1/digest?partial=true&from_ms={stamp}&to_ms={stamp + 1}").get("count"), 10, 0.005))
    second = resting.submit(payment)

    def digest(node: Node) -> tuple[int, int | None]:
        status, body = node.ask(f"/v1/digest?from_ms={stamp}&to_ms={stamp + 1}")
        return status, json.loads(body).get("count")

    with ThreadPoolExecutor(4) as threads:
        digests = list(threads.map(digest, listeners))
    asked_at, rests = time.time(), is_resting()
    took, links = time.time() - asked_at, resting.status()["peers"]["outbound"]
    say(f"rested: {has_rested}; the fifth says {second}")
    say(f"digests (status, count): {digests}; the fifth rests: {rests}, has {links} links to them, answers in {took * 1000:.0f} ms")
    need(until(lambda: all(it.is_ready() for it in [resting, leaf]), 90, 0.5))
    return digests.count((200, 0)) if second == "accepted" and links == 4 else 0


for _ in range(2):
    if attempt():
        sys.exit(1)
    time.sleep(11)
