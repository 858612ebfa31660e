"""T250: On the disk of a relay's pool, fsync takes 1.2 s. It catches up from its peers, and is whole. Long after, one peer is retired as the runbook says, and then the
relay is restarted. All hold the same payments, but none gives a digest any more.

In the control its syncs are fast.
"""

import pathlib
import random
import signal
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, now, say, until

nodes = [Node("node", "--no-discovery", listens=True) for _ in range(3)]
relay, retiring, gateway = nodes
subprocess.run(["cc", "-shared", "-fPIC", "-o", ROOT / "slow.so", pathlib.Path(__file__).with_name("slow_pool_syncs.c")], check=True)
relay.environment.update(LD_PRELOAD=str(ROOT / "slow.so"), SLOW_SYNCS=str(ROOT / "slow"))
for node in nodes:
    node.flags += [it for it in nodes if it is not node]
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes)))


def pay() -> None:
    while not is_over.wait(0.05):
        gateway.batch([make() for _ in range(9)] + [make(created=now() - random.randrange(60_000))])


def give_digests() -> bool:
    return all(it.ask("/v1/digest")[0] == 200 for it in nodes)


is_over = threading.Event()
threading.Thread(target=pay, daemon=True).start()
time.sleep(3)
if not CONTROL:
    (ROOT / "slow").touch()
relay.stop()
time.sleep(10)
relay.start()
need(until(give_digests, 60, 0.5))
time.sleep(20)
say("20 s after all gave digests, debts in the relay's `state`:", len(relay.recorded_gaps()))
retiring.stop()
nodes.remove(retiring)
subprocess.run([BINARY, "import", retiring.folder, "--api", gateway.api], check=True)
time.sleep(5)
need(until(give_digests, 60, 0.5))
time.sleep(10)
relay.kill(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
say("debts at its stop:", len(relay.recorded_gaps()))
(ROOT / "slow").unlink(missing_ok=True)
relay.start()
time.sleep(3)
is_over.set()
need(until(lambda: len({it.ask("/v1/digest?partial=true") for it in nodes}) == 1, 60))
is_kept: bool = until(give_digests, 60, 1)
for node in nodes:
    say("ready:", node.is_ready(), "digest:", node.ask("/v1/digest")[0], "unknown ID of 2.5 minutes ago:", node.get(make(created=now() - 150_000)))
sys.exit(0 if is_kept else 1)
