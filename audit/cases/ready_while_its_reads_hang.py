"""W352: All reads of a node's disk hang. Each GET of a held payment gets `busy`, and yet `/readyz` is 200, `tidewire_busy` is
0 and the log is silent. So a balancer keeps it, and no alert fires.

In the control the reads fail instead.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

seed = Node("seed", listens=True).start()
node, flag = Node("node", seed), ROOT / "outage"
node.environment.update(LD_PRELOAD=compile_library("failing_reads" if CONTROL else "hung_calls"), OUTAGE=str(flag))
node.environment.update(HUNG=str(flag), HUNG_CALLS="read", HUNG_PATH=str(node.pool))
need(until(node.start().is_ready))
node.pay(payment := make())
node.stop()
need(until(node.start().is_ready))
time.sleep(4)
flag.touch()
answers = []
for _ in range(8):
    answer: int | None = node.get(payment)
    time.sleep(0.5)
    answers.append((answer, node.ask("/readyz")[0]))
gauges = [it for it in node.ask("/metrics")[1].splitlines() if it.startswith((b"tidewire_busy ", b"tidewire_ready "))]
say(f"GET and /readyz: {answers}; {gauges}; the log's last line: {node.log.read_text().splitlines()[-1]}")
flag.unlink()
sys.exit(int(set(answers[1:]) != {(503, 503)} or not until(node.is_ready)))
