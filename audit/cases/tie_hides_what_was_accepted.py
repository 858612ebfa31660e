"""W116: A node whose clock its peers refute hides what it has accepted, if one of its two outbound peers shares the error.

It comes back from a reboot 3 h ahead, as does one of its two outbound peers. The other, and its two diallers, are right.
It must hold all, and answer 503. With --control that peer is right too, and the node serves by the time of both.
"""

import sys
import time
import uuid

from harness import CONTROL, ROOT, Node, isolate, make, need, run, say, until

isolate()
FLAGS, ERROR_MS = ["--no-discovery"], int(next((it[8:] for it in sys.argv if it.startswith("--error=")), 10_800_000))
right, twin = Node("right", *FLAGS, listens=True).start(), Node("twin", *FLAGS, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, right, twin, listens=True).set_clock_error().start()
diallers = [Node("dialler", *FLAGS, node, right).start() for _ in range(2)]
need(until(node.is_ready))
time.sleep(12)
paid = node.accept([make() for _ in range(20)])
time.sleep(2)
node.stop(), twin.stop()
(ROOT / "boot_id").write_text(f"{uuid.uuid4()}\n")
run(f"mount --bind {ROOT / 'boot_id'} /proc/sys/kernel/random/boot_id")
twin.set_clock_error(0 if CONTROL else ERROR_MS).start()
node.set_clock_error(ERROR_MS).start()
need(until(lambda: len(node.status()["links"]) == 4, 60), "they did not link")
time.sleep(15)
status, answers = node.status(), {node.get(it) for it in paid}
say(f"busy: {status['busy']}; GET of what it accepted: {answers}; a repeat: {node.submit(paid[0])}; a new one with the right time: {node.submit(make())}")
is_kept = {node.submit(it) for it in paid} == {"accepted"}
sys.exit(0 if is_kept and answers == {200 if CONTROL else 503} else 1)
