"""L10: A node without a clock battery boots with the time at which it went down, and accepts before its seed answers.

That was three hours ago, so the payment reaches nobody. It must be `busy`, and say why it has no peer.
"""

import shutil
import sys

from harness import Node, isolate, make, need, now, reboot_machine, say, until

isolate()
BEHIND_MS = 3 * 3_600_000
seed = Node("seed", listens=True).set_clock_error(-BEHIND_MS).start()
node = Node("node", seed).set_clock_error(-BEHIND_MS).start()
need(until(node.is_ready))
node.pay(make(created=now() - BEHIND_MS))
node.stop()
seed.stop()
shutil.rmtree(seed.folder)
reboot_machine()
node.start()
need(until(lambda: b"could not dial" in node.ask("/readyz")[1]))
answers = [node.json("/v1/transactions", make(created=now() - behind_ms)) for behind_ms in (BEHIND_MS, 0)]
say("stamped by its clock, and by a right one:", answers)
node.set_clock_error(0)
seed.set_clock_error(0).start()
has_recovered = until(lambda: node.submit(make()) == "accepted", 30, 0.2)
sys.exit(0 if all(it["code"] == "busy" and "could not dial" in it["detail"] for it in answers) and has_recovered else 1)
