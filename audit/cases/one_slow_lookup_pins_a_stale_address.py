"""T277: A pinned listener comes back at another address, as a pod does, and its name follows. One look-up, from while it was
down, took 5 s, as after a lost packet. That stale answer is then used for 60 s, however often its dial is refused,
though the resolver is prompt and right again. So a payment takes twice the 30 s of a heal.

In the control no look-up is slow.
"""

import sys
import time

from harness import CONTROL, HOST, ROOT, Node, compile_library, isolate, make, need, say, until

isolate()
names = ROOT / "names"
names.write_text(f"{HOST} 0")
relay = Node("relay", "--no-discovery")
port: str = relay.address.split(":")[1]
relay.start("--listen", relay.address)
node = Node("node", "--no-discovery", "--peer", f"relay.test:{port}")
node.environment.update(LD_PRELOAD=compile_library("slow_names"), NAME_FILE=str(names))
need(until(node.start().is_ready))
time.sleep(3)
names.write_text(f"{HOST} {0 if CONTROL else 5000}")
relay.stop()
time.sleep(4)
node.pay(payment := make())
time.sleep(5)
relay.start("--listen", f"[::1]:{port}")
names.write_text("::1 0")
healed_at: float = time.time()
until(lambda: relay.holds(payment), 75, 0.3)
say(f"the payment has arrived {(took := time.time() - healed_at):.0f} s after the heal")
sys.exit(int(took > 30))
