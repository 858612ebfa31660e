"""H120: H41 again: a seed `KEY@HOST:PORT` is retired, and then taken out of the seeds file by a reload. A stranger later listens at its address.
The node has forgotten the address, but "calls it back", takes the other key, and gives the stranger its pool.

In the control the line stays in the file.
"""

import signal
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

old, new = (Node(name, "--no-discovery", listens=True).start() for name in ("old", "new"))
seeds = ROOT / "seeds"
old_line, new_line = (f"{it.status()['key']}@{it.address}\n" for it in (old, new))
seeds.write_text(old_line + new_line)
node = Node("node", "--seeds-file", seeds).start()
need(until(lambda: node.is_ready() and node.status()["peers"]["outbound"] == 2))
payment: str = node.pay(make())
time.sleep(3)
old.stop()
time.sleep(2)
seeds.write_text(new_line + (old_line if CONTROL else ""))
node.process.send_signal(signal.SIGHUP)
time.sleep(5)
say("addresses known:", node.status()["known_addresses"])
stranger = Node("stranger", "--no-discovery").start("--listen", old.address)
key: str = stranger.status()["key"]
is_linked: bool = until(lambda: any(it["key"] == key for it in node.status()["links"]), 40, 0.05)
say(f"linked to the stranger: {is_linked}; that has the payment: {until(lambda: stranger.holds(payment), 5)}")
sys.exit(int(is_linked))
