"""H26: One node's pool is full. After a restart of the other listener, no node says any more what is absent.

The other two hold everything, and the third has had no fault. With --control the first pool has room.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, need, say, until

full = Node("full", "--no-discovery", *([] if CONTROL else ["--max-pool-size", "16MiB"]), listens=True).start()
restarted = Node("restarted", "--no-discovery", full, listens=True).start()
sound = Node("sound", "--no-discovery", full, restarted).start()
need(until(lambda: full.is_ready() and restarted.is_ready() and sound.is_ready()))
sound.accept([make(size=50_000) for _ in range(50)])
for _ in range(7):
    time.sleep(0.5)
    sound.accept([make(size=50_000) for _ in range(50)])
need(CONTROL or until(lambda: full.submit(make()) == "busy"), "the pool did not fill")


def load():
    while True:
        sound.batch([make() for _ in range(4)])
        time.sleep(0.1)


threading.Thread(target=load, daemon=True).start()
time.sleep(5)
restarted.kill()
restarted.start()
unready_s = 0
for second in range(1, 61):
    time.sleep(1)
    states = [(node.is_ready(), node.get(make())) for node in (restarted, sound)]
    unready_s += states[1] != (True, 404)
    if second % 5 == 0:
        say("ready, and the answer for what nobody sent:", states, [node.status()["transactions"] for node in (full, restarted, sound)])
say(f"the node with no fault was in doubt for {unready_s} s")
digests = [node.ask("/v1/digest")[0] for node in (restarted, sound)]
say("asked for a digest:", digests)
sys.exit(0 if states == [(True, 404)] * 2 and unready_s <= 10 and digests == [200, 200] else 1)
