"""L69: A node whose two clocks gain, as all its peers have told it, deletes living payments once it has been stalled for a while.

As L45's case, but the process is stopped for 18 s, in which they gain 36. With --control its clocks do not gain meanwhile.
"""

from harness import *

TTL_S, GAIN = 60, 2
FLAGS = ["--ttl", f"{TTL_S}s", "--max-clock-error", "2s", "--no-discovery"]

first = Node("peer", *FLAGS, listens=True).start()
peers = [first] + [Node("peer", *FLAGS, first, listens=True).start() for _ in range(2)]
node = Node("node", *FLAGS, *peers).set_clock_error().start()
need(until(lambda: node.is_ready() and node.status()["peers"]["outbound"] == 3))
time.sleep(12)
paid, began = node.accept([make() for _ in range(100)]), time.time()

while (age := time.time() - began) < 12:
    node.set_clock_error(gained_ms := int(age * GAIN * 1000), gained_ms), node.status(), time.sleep(0.02)
need("clock" in (node.status()["busy"] or ""), "its peers did not refute it")
node.process.send_signal(signal.SIGSTOP), time.sleep(18)
gained_ms += 0 if CONTROL else 18_000 * GAIN
node.set_clock_error(gained_ms, gained_ms), node.process.send_signal(signal.SIGCONT)

answers = set()
while time.time() - began < 45:
    node.status(), answers.add(node.get(paid[0])), time.sleep(0.05)
need(all(map(first.holds, paid)), "its peers do not hold them")
on_disk = sum(map(node.holds_on_disk, paid))
node.set_clock_error(0, gained_ms), until(lambda: node.get(paid[0]) == 200, 12)
served = sum(map(node.holds, paid))
say(f"it has answered {answers}, had {on_disk} of 100 on disk with 15 s to live, and serves {served} once its clock is put right")
sys.exit(not answers <= {200, 503} or min(served, on_disk) < len(paid))
