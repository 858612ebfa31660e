"""W295: what a departed peer has shown stays unproven until it is back; a node that turns ready still denies nothing in doubt.

A node that only dials, with a capped upload, is delivering a backlog to its listener, which has one outbound peer. A fifth has come when
the dialler is stopped by SIGTERM, as for maintenance; with --kill, it is killed. For 50 s the listener must deny none of its payments.
With --control the dialler is not stopped. --old runs all three nodes with `c1710f9c`.
"""

import os
import signal
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, now, say, until

program = os.environ["TIDEWIRE_0_2_1"] if "--old" in sys.argv else BINARY
dialler = Node("dialler", "--no-discovery", "--max-upload", "200kB", program=program).start()
payments = dialler.accept([make(created=now() - 60_000 + 3 * it) for it in range(15_000)])
dialler.stop()
seed = Node("seed", "--no-discovery", listens=True, program=program).start()
listener = Node("listener", seed, "--no-discovery", listens=True, program=program).start()
need(until(listener.is_ready))

dialler.start(listener)
need(until(lambda: listener.status()["transactions"] >= 3_000), "the backlog does not come")
if not CONTROL:
    dialler.kill(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)

began, sample = time.time(), payments[-1::-500]
denied: list[bytes] = []
while not denied and time.time() < began + 50:
    time.sleep(1)
    if listener.get(payments[-1]) == 404:
        denied = [it for it in sample if listener.get(it) == 404]
say(f"after {time.time() - began:.0f} s the listener holds {listener.status()['transactions']} of the 15,000 that it was shown")
say("a complete listing there gets", listener.ask("/v1/admissions?follow=false")[0])
print(f"accepted payments that got 404: {len(denied)} of a sample of {len(sample)}")
sys.exit(1 if denied else 0)
