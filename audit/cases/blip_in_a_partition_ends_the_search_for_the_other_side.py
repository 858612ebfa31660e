"""N143: a partition heals even if each side has replaced all its links, as long as some node remembers a peer on the other side.

Two sites have $SIZE (3) listeners each, with --outbound one less than that. The second joins through the first, which is its seed. The way
between them refuses connections for 25 s, and the second site links up with itself. Meanwhile its own connections are reset once.
The peers that it has just lost push the first site out of its list of lost peers, and nobody dials across again.

In the control there is no reset.
"""

import os
import sys
import time

from harness import CONTROL, Node, Proxy, make, need, say, until

SIZE = int(os.environ.get("SIZE", "3"))
FLAGS = ("--no-discovery", "--outbound", str(SIZE - 1))
is_cut, has_own_links = False, False
first, second = ([Node(name, *FLAGS, listens=True) for _ in range(SIZE)] for name in ("first", "second"))
across = [Proxy(lambda it=it: None if is_cut else it.address) for it in first]
within = [Proxy(lambda it=it: it.address if has_own_links else None) for it in second]
for node in first:
    node.start(*(it for it in first if it is not node))
for node in second:
    node.start(*across, *(way for way, it in zip(within, second) if it is not node))


def have_all_links() -> bool:
    return all(it.status()["peers"]["outbound"] == SIZE - 1 and it.is_ready() for it in first + second)


need(until(have_all_links))
time.sleep(5)
is_cut, has_own_links = True, True
for way in across:
    way.close()
time.sleep(15)
need(have_all_links(), "the links were not replaced")
for way in [] if CONTROL else within:
    way.close()
time.sleep(10)
payment = make()
second[0].pay(payment)
is_cut, began = False, time.time()
has_healed = until(lambda: first[0].holds(payment), int(os.environ.get("WAIT", "45")), 0.5)
say(f"{time.time() - began:.0f} s after the cut the first site answers {first[0].get(payment)}; all are ready: {have_all_links()}")
sys.exit(not has_healed)
