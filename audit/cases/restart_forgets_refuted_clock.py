"""W9: A node whose peers have refuted its clock forgets that when it is restarted, and hides all that it has accepted.

The node's clock jumps 5 h ahead. Its two peers refute that, and it goes on serving. It is then killed and started while
they are paused. It should still serve what it said OK to: its own run has shown that this very clock is wrong.
"""

import signal
import sys
import time

from harness import Node, make, need, until

Node.timeout_s = 10


def trial(ahead_s, peers_listen):
    def look(when):
        answers = [node.get(it) for it in ids]
        listed = len(node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
        print(
            f"  {when}: GET answers { {it: answers.count(it) for it in set(answers)} }, {listed} of {len(ids)} listed"
        )
        return set(answers) == {200} and listed == len(ids)

    node = Node("node", listens=True).set_clock_error().start()
    peers = [Node("peer", node, listens=peers_listen).start() for _ in range(2)]
    need(until(lambda: node.status()["peers"]["inbound"] == 2))
    ids = [node.pay(make(payload=200)) for _ in range(40)]
    time.sleep(7)  # Until its address book has been saved.
    node.set_clock_error(ahead_s * 1000)
    need(until(lambda: not ahead_s or "clock" in (node.status()["busy"] or "")))
    time.sleep(3)
    assert look("before the restart")
    for peer in peers:
        peer.process.send_signal(signal.SIGSTOP)
    node.kill()
    node.start()
    time.sleep(2)
    is_served = look("2 s after it")
    for peer in peers:
        peer.process.send_signal(signal.SIGCONT)
    need(until(lambda: node.holds(ids[0])))
    look("once its peers are back")
    for it in [node, *peers]:
        it.kill()
    return is_served


results = []
for title, *case in [
    ("control, the clock is right", 0, False),
    ("its peers listen", 18000, True),
    ("its peers only dial", 18000, False),
]:
    print(title)
    results.append(trial(*case))
sys.exit(0 if all(results) else 1)
