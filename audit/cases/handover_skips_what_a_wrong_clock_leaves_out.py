"""L6: A clean stop logs that it has handed over, with no warning, while no peer holds any of what the node
accepted.

The handover compares only the stamps that can be alive by the wall clock.
behind: the node accepts while its peer is down, and comes back from a reboot with its clock 3 h behind.
ahead: it accepts with its clock 3 h ahead while its peer is down. The clock is put right, and it is stopped while
ready.
With --control the clock is never wrong.
"""

import sys
import time

from harness import CONTROL, Node, make, until

Node.timeout_s = 30

hours, failures = 0 if CONTROL else 3 * 3_600_000, 0
for case in ["behind", "ahead"]:
    peer, node = Node(f"peer-{case}", "--no-discovery", listens=True), Node(case, "--no-discovery")
    node.set_clock_error(hours if case == "ahead" else 0).as_if_told().start(peer)
    payments = node.accept([make(created=node.status()["time_ms"]) for _ in range(100)])
    time.sleep(1)
    node.kill()
    peer.start()
    node.set_clock_error(-hours if case == "behind" else 0).start(peer)
    was_ready = until(node.is_ready, 20)
    node.stop()
    is_handed_over = node.has_handed_over()
    held = peer.status()["transactions"]
    print(f"{case}: ready {was_ready}, handed over {is_handed_over}, and the peer holds {held} of 100")
    failures += is_handed_over and held < 100
sys.exit(1 if failures else 0)
