"""W115: One dialler that shares its error makes a listener that is ahead deny what it has accepted, against five right diallers.

The listener accepts payments, and comes back from a reboot 3 h ahead. Its five diallers refute that, so it holds all and answers 503.
Then a node on its own host dials it too. With --control that one's clock is right.
"""

import sys
import time
import uuid

from harness import CONTROL, ROOT, Node, isolate, make, need, run, say, until

isolate()
FLAGS, ERROR_MS = ["--no-discovery"], 10_800_000
node = Node("listener", *FLAGS, listens=True).set_clock_error().start()
other = Node("other", *FLAGS, listens=True).start()
others = [other, Node("other", *FLAGS, other, listens=True).start()]
diallers = [Node("right", *FLAGS, node, *others).start() for _ in range(5)]
need(until(lambda: len(node.status()["links"]) == 5 and node.is_ready()), "they did not link")
time.sleep(12)
paid = node.accept([make() for _ in range(20)])
time.sleep(2)
node.stop()
(ROOT / "boot_id").write_text(f"{uuid.uuid4()}\n")
run(f"mount --bind {ROOT / 'boot_id'} /proc/sys/kernel/random/boot_id")
node.set_clock_error(ERROR_MS).start()
need(until(lambda: len(node.status()["links"]) == 5, 60), "they did not link again")
time.sleep(12)
need(node.status()["transactions"] == len(paid), "it hides them while it is refuted")
say("refuted by five diallers, it holds all; ready:", node.is_ready())

Node("twin", *FLAGS, node).set_clock_error(0 if CONTROL else ERROR_MS).start()
time.sleep(15)
fresh = diallers[0].pay(make())
time.sleep(12)
answers = {node.get(it) for it in paid}
say(f"with a sixth: ready {node.is_ready()}, links {len(node.status()['links'])}; what it accepted: {answers}; a repeat: {node.submit(paid[0])};",
    f"what a dialler accepted 12 s ago: {node.get(fresh)}")
is_kept = {node.submit(it) for it in paid} == {"accepted"}
sys.exit(0 if answers == {503} and is_kept and node.get(fresh) != 404 else 1)
