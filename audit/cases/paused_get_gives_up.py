"""T104: `get` is paused for longer than its patience. On waking it says "no answer", and ends with 3, though the node has answered and never failed.

Ten wait for a payment, which comes during the pause. With --control the pause is 20 s, and not 37.
"""

import signal, subprocess, sys, time

from harness import BINARY, CONTROL, Node, id_of, make, say, spawn

node, payment = Node("node").start(), make()
command = [BINARY, "get", "--api", node.api, "--wait", "5s", "--whole", id_of(payment)]
getters = [spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) for _ in range(10)]
time.sleep(1)
for it in getters:
    it.send_signal(signal.SIGSTOP)
node.pay(payment)
time.sleep(20 if CONTROL else 37)
failures = []
for it in getters:
    it.send_signal(signal.SIGCONT)
    printed, words = it.communicate()
    failures += [(it.returncode, words.decode().splitlines()[-1])] if printed != payment else []
say(f"{len(failures)} of 10 did not print a payment that their node held and had sent", *failures[:1])
sys.exit(bool(failures))
