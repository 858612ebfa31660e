"""W345: A dialler is delivering a backlog of 15,000 accepted payments to a listener, and is paused. With --restart it is restarted first.
The listener, which has been shown the backlog, rightly refuses digests. Its peer gives one without the backlog.

With --control the dialler stays away.
"""

import json
import signal
import sys
import time

from harness import CONTROL, Node, make, need, now, say, until

PLAIN = "--no-discovery"
holder = Node("holder", PLAIN, "--max-upload", "100kB", listens=True).start()
first_ms = now() - 60_000
payments = holder.accept([make(created=first_ms + 3 * it) for it in range(15_000)])
seed = Node("seed", PLAIN, listens=True).start()
other = Node("other", PLAIN, seed, listens=True).start()
time.sleep(7)
listener = Node("listener", PLAIN, seed, listens=True).start()
peer = Node("peer", PLAIN, listener, other).start()
need(until(lambda: peer.get(make()) == 404), "the peer has not caught up")
time.sleep(3)
holder.kill()
holder.start(listener)
need(until(lambda: listener.status()["transactions"] > 1200, 60), "the backlog does not come")


def wrong_digests(phase: str, seconds: int) -> int:
    began, wrong = time.time(), []
    path = f"/v1/digest?from_ms={first_ms + 40_000}&to_ms={first_ms + 43_000}"
    paths = [path, f"/v1/digest?from_ms={first_ms + 25_000}&to_ms={first_ms + 28_000}"]
    while time.time() - began < seconds:
        for it in paths:
            status, body = peer.ask(it, timeout=2)
            if status == 200 and (count := json.loads(body)["count"]) < 1000:
                wrong.append((round(time.time() - began, 1), count, listener.ask(it)[0]))
        time.sleep(0.3)
    say(f"{phase}: {len(wrong)} wrong digests; second, count of 1,000, the listener's status:", wrong[:1], wrong[-1:])
    return len(wrong)


total = wrong_digests("linked", 3)
if "--restart" in sys.argv:
    holder.stop()
    total += wrong_digests("away", 30 if CONTROL else 5)
if not CONTROL:
    if "--restart" in sys.argv:
        holder.start(listener)
    total += wrong_digests("back", 8)
    holder.process.send_signal(signal.SIGSTOP)
    total += wrong_digests("paused", 30)
sys.exit(int(total > 0))
