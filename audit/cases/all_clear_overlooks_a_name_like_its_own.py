"""L75: L23 again: a file whose name only resembles one of the store's is neither read nor counted as foreign, so the stop says that the pool may be removed.

A segment with the only copies of 20 payments is put back as NUMBER.quarantined, without the runbook's `-TIME`. In the control it is NUMBER.bak.
"""

from harness import *

peer = Node("peer", listens=True)
node = Node("node", peer).start()
payments = node.accept([make() for _ in range(20)])
node.stop()
segment = node.segments()[0]
segment.rename(segment.with_suffix(".bak" if CONTROL else ".quarantined"))
peer.start(), node.start()
need(until(node.is_ready))
time.sleep(7)
node.stop()
say(node.log.read_text().splitlines()[-2])
lacking = sum(not peer.holds(it) for it in payments)
say(f"the peer lacks {lacking} of 20")
sys.exit(1 if lacking and "may be removed" in node.log.read_text() else 0)
