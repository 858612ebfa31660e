"""L49: A listener whose diallers have shown its clock to be wrong believes it once only one that shares the error is left.

A listener has four diallers and no outbound peer. One is on its own host. The three right ones are paused, cut off or
restarted: here they are killed, and started again later.
Ahead: the host's clock jumps 3 h, and the listener deletes the only copies of payments that are seconds old.
Behind: the host starts 3 h behind; the listener is `busy`, as it should be, and then accepts payments that vanish.
With --control the dialler that shares the error goes too.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say, until

FLAGS, ERROR_MS = ["--no-discovery"], 10_800_000


def network(error_ms):
    node = Node("listener", *FLAGS, listens=True).set_clock_error(error_ms).start()
    right = [Node("right", *FLAGS, node).start() for _ in range(3)]
    time.sleep(2)
    twin = Node("twin", *FLAGS, node).set_clock_error(error_ms).start()
    need(until(lambda: len(node.status()["links"]) == 4), "they did not link")
    return node, twin, right


def ahead():
    node, twin, right = network(0)
    time.sleep(13)
    [it.kill() for it in right + [twin] * CONTROL]
    paid = node.accept([make() for _ in range(100)])
    time.sleep(2)
    [it.set_clock_error(ERROR_MS) for it in (node, twin)]
    time.sleep(10)
    say("ahead: 12 s after the OK, GET gives", node.get(paid[0]), "; on its disk:", node.holds_on_disk(paid[0]))
    [it.set_clock_error(0) for it in (node, twin)]
    [it.start() for it in right + [twin] * CONTROL]
    until(lambda: all(it.is_ready() for it in (node, twin, *right)), 30)
    time.sleep(3)
    lost = [it for it in paid if not any(holder.holds(it) for holder in (node, twin, *right))]
    say(f"ahead: with all clocks right and all nodes back, {len(lost)} of 100 are at no node")
    [it.kill() for it in (node, twin, *right)]
    return not lost


def behind():
    node, twin, right = network(-ERROR_MS)
    time.sleep(13)
    need(node.submit(make(created=now() - ERROR_MS)) == "busy", "it was not refuted")
    [it.kill() for it in right + [twin] * CONTROL]
    time.sleep(3)
    paid = node.accepted([make(created=now() - ERROR_MS) for _ in range(100)])
    say(f"behind: refuted by three of four; 3 s after those have gone it accepts {len(paid)} of 100")
    [it.set_clock_error(0) for it in (node, twin)]
    [it.start() for it in right + [twin] * CONTROL]
    need(until(lambda: all(it.is_ready() for it in (node, twin, *right)), 40), "they did not recover")
    time.sleep(12)
    lost = [it for it in paid if not any(holder.holds(it) for holder in (node, twin, *right))]
    say(f"behind: with all clocks right and all nodes back, {len(lost)} are at no node")
    return not lost


sys.exit(0 if all([ahead(), behind()]) else 1)
