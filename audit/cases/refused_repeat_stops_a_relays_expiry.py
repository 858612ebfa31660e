"""H1473. A relay's disk is full for a few seconds. In its first moment a client repeats a payment that the
relay has just had from a peer, and gets `busy`. That repeat waits for the relay's next OK, which never comes. Until
then its pool deletes nothing that expires, and a kill makes dead letters of all that it has relayed since.

With --control the disk fills as well, and no client repeats anything.
"""

import atexit
import subprocess
import sys
import time

from harness import CONTROL, Node, isolate, make, need, run, say, until

FLAGS = ["--ttl", "6s", "--max-clock-error", "2s", "--no-discovery"]
isolate()
peer = Node("peer", *FLAGS, listens=True).start()
relay = Node("relay", *FLAGS, peer)
relay.folder.mkdir()
run(f"mount -t tmpfs -o size=96m none {relay.folder}")
atexit.register(run, f"umount --lazy {relay.folder}")
need(until(relay.start().is_ready))
relay.pay(make())
time.sleep(1)

subprocess.run(f"cat /dev/zero > {relay.folder}/ballast", shell=True, capture_output=True, check=False)
payment = make(size=5000)
peer.pay(payment)
need(until(lambda: relay.ask("/v1/digest?partial=true")[1].count(b'"count":2'), 5, 0.001), "the relay lacks it")
if not CONTROL:
    say("the repeat gets:", answer := relay.json("/v1/transactions", payment))
    need(answer["code"] == "busy", "the repeat was not refused")
time.sleep(2)
(relay.folder / "ballast").unlink()

sizes = []
for step in range(300):
    peer.accept([make(size=10_000) for _ in range(10)])
    time.sleep(0.1)
    if step % 100 == 99:
        sizes.append([sum(it.stat().st_size for it in node.segments()) >> 20 for node in (relay, peer)])
say("MiB in the relay's pool and in its peer's, every 10 s:", sizes, "; ready:", relay.is_ready())
relay.kill()
time.sleep(11)
relay.start()
time.sleep(5)
say("dead letters after a kill and a lifetime:", letters := relay.status()["dead_letters"])
sys.exit(int(sizes[-1][0] > 2 * sizes[-1][1] or letters > 1))
