"""W2044. RY1, RY5, BR9: a node that rests is excused although it has a gap, so its peers' 503 for an accepted payment turns into a 404.

A holder has accepted 20,000 payments alone. It dials a node, delivers a few over a thin line, and is killed. That node keeps a gap,
and its four listeners rightly answer 503 for the rest. Then it gets too little processor time, and rests. Its statement shows only
what it holds, and `must_be_heard` (relay/resting.rs) leaves out gaps and named IDs. So the four take it for a stranger, whose doubt
does not count, and say 404. They go on doing so while it has all the time that it wants, until the rest ends.
With --dialler, a node that has dialled it is asked instead. That leaves, and says 404 until it is back.
In the control the node is not held back.
"""

import signal
import sys
import time

import throttling
from harness import CONTROL, NODES, Node, make, need, now, say, spawn, until

listeners: list[Node] = []
for _ in range(4):
    listeners.append(Node("listener", "--no-discovery", *listeners, listens=True).start())
witness = Node("witness", "--no-discovery", *listeners, listens=True).start()
asked = [Node("dialler", "--no-discovery", witness, *listeners).start()] if "--dialler" in sys.argv else listeners[:2]
need(until(lambda: all(it.is_ready() for it in NODES)))
holder = Node("holder", "--no-discovery").start()
payments = holder.accept([make(created=now() - 60_000 + at) for at in range(20_000)])
holder.stop()
holder.start(witness, "--max-upload", "100KiB")
need(until(lambda: witness.json("/v1/digest?partial=true").get("count", 0) > 500, 30, 0.2))
holder.kill()
time.sleep(2)
payment = next(it for it in payments[10_000:] if witness.get(it) != 200)


def ask(when: str) -> list[int]:
    answers = [it.get(payment) for it in asked]
    is_resting = b"fallen behind its peers" in witness.ask("/readyz")[1]
    say(f"{when}: its peers say {answers}, the witness says {witness.get(payment)}, and rests: {is_resting}")
    return answers


need(until(witness.is_ready, 45, 0.5))
need(404 not in ask("before"), "the doubt did not bind the listeners")
end = throttling.load(listeners, 2000, lambda: make(size=200))
time.sleep(3)
share = 1 if CONTROL else 0.3 * throttling.use_of(witness.process.pid)
quota = spawn(sys.executable, throttling.__file__, witness.process.pid, share)
answers: list[int] = []
ends_at = time.time() + 18
while 404 not in answers and time.time() < ends_at:
    time.sleep(2)
    answers += ask("under load")
end.set()
quota.kill()
quota.wait()
witness.process.send_signal(signal.SIGCONT)
time.sleep(1)
answers += ask("with time to spare")
until(witness.is_ready, 30, 0.5)
answers += ask("after the rest")
sys.exit(1 if 404 in answers else 0)
