"""W490: A machine with a lone node and a pair of nodes sleeps for longer than a `ttl`. They then serve what has expired meanwhile.

The processes are stopped, and their steady clocks are set back by as much. The wall clock and the boot clock go on, as in a suspend.
"""

import signal
import sys
import time

from harness import Node, make, need, say, until

FLAGS = ["--ttl", "12s", "--max-clock-error", "1s"]
lone, one = Node("lone", *FLAGS), Node("one", *FLAGS, listens=True)
nodes = [node.set_clock_error().start() for node in (lone, one, Node("two", *FLAGS, one))]
need(until(lambda: all(node.is_ready() for node in nodes)))
lone.pay(payment := make())
one.pay(payment)
need(until(lambda: nodes[2].holds(payment)))

for node in nodes:
    node.process.send_signal(signal.SIGSTOP)
time.sleep(0.1)
began = time.time()
time.sleep(18)
for node in nodes:
    node.set_clock_error(steady_ms=-int((time.time() - began) * 1000))
    node.process.send_signal(signal.SIGCONT)

answers = set()
for _ in range(30):
    answers |= {node.get(payment) for node in nodes}
    time.sleep(0.1)
is_ready = until(lambda: all(node.is_ready() for node in nodes[1:]), 20)
codes = [node.submit(make()) for node in nodes]
say(f"the answers for what has expired: {answers}; the pair is ready: {is_ready}; new payments: {codes}")
sys.exit(0 if 200 not in answers and is_ready and set(codes) == {"accepted"} else 1)
