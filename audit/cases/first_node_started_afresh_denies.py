"""W8: The README's first node, started afresh as the runbook says, denies an accepted payment before it has caught up.

It has no seed, and it remembers only listeners, so each start passes for the first of a new network. Its peer holds
the payment, and is paused for a moment here. Control: the second node, which has a seed, answers 503.
"""

import json
import shutil
import signal
import subprocess
import sys
import time

from harness import BINARY, Node, make, say, until

Node.timeout_s = 15

SETTINGS = ["--max-clock-error", "2s"]
one, two = Node("one"), Node("two")
flags = {one: ["--listen", one.address, *SETTINGS], two: ["--seed", one.address, *SETTINGS]}
one.start(*flags[one]), two.start(*flags[two])
assert until(lambda: one.is_ready() and two.is_ready(), 20)
payment = make(payload=b"Ada pays Ben 10")
id = one.pay(payment)
time.sleep(7)
for name, node, peer in [("control, the second node", two, one), ("the first node", one, two)]:
    assert until(lambda: one.is_ready() and two.is_ready(), 60) and node.stop() == 0
    assert node.has_handed_over()
    shutil.rmtree(node.pool)
    peer.process.send_signal(signal.SIGSTOP)
    node.start(*flags[node])
    run = lambda *words: subprocess.run(
        [BINARY, *words, "--api", node.api, "--patience", "0s"], capture_output=True, text=True
    )
    get, watch, repeat = (
        run("get", id),
        run("watch", "--no-follow"),
        json.loads(node.ask("/v1/transactions", payment)[1])["code"],
    )
    say(
        f"{name}: get exits {get.returncode}; watch --no-follow exits {watch.returncode} with {len(watch.stdout.split())} lines; a repeat gets `{repeat}`"
    )
    peer.process.send_signal(signal.SIGCONT)
    assert until(lambda: node.holds(id), 60)
    say("it has the payment again")
sys.exit(1 if get.returncode == 1 or repeat == "clock" else 0)
