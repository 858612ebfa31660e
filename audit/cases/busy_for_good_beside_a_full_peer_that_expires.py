"""T220: A node whose only peer is full turns most clients away, for as long as expiry keeps giving that peer a little room.

Its uplink is idle, and all that it accepts crosses the full peer in 3 s. Control: nothing expires at the full peer meanwhile.
"""

import sys
import time

from harness import CONTROL, NODES, Node, framed, make, need, now, say, until

RATE, SECONDS, LIFE_MS = 1000, 70, 7_320_000

middle = Node("middle", "--no-discovery", "--max-pool-size", "16MiB", listens=True).start()
origin, far = (Node(name, "--no-discovery", middle).start() for name in ("origin", "far"))
need(until(lambda: all(it.is_ready() for it in NODES)))

# What the middle node filled up with two hours ago. From 15 s on, one of its segments expires every 6 s or so.
first = now() - (LIFE_MS // 2 if CONTROL else LIFE_MS - 15_000)
history = [make(created=first + 5 * at) for at in range(37_000)]
for at in range(0, len(history), 500):
    middle.json("/v1/imports", framed(history[at : at + 500]))
need(middle.submit(make()) == "busy", "the middle node is not full")
time.sleep(5)

began, accepted, refused, last = time.time(), 0, 0, None
for step in range(10 * SECONDS):
    time.sleep(max(0, began + step / 10 - time.time()))
    taken = origin.accepted([make() for _ in range(RATE // 10)])
    last = taken[-1] if taken else last
    if step >= 200:
        accepted, refused = accepted + len(taken), refused + RATE // 10 - len(taken)
    if step % 100 == 99:
        status = origin.status()
        sent = status["recent"]["sent_bytes"] // max(1, status["recent"]["duration_ms"])
        say(f"accepted {accepted}, refused {refused}, sending {sent} kB/s, busy: {status['busy']}")

need(last and until(lambda: far.holds(last), 30, 0.5), "nothing crosses the full node")
share = refused / (accepted + refused)
print(f"{share:.0%} of {RATE} payments a second were refused over {SECONDS - 20} s, by a node with room and an idle line")
sys.exit(share > 0.1)
