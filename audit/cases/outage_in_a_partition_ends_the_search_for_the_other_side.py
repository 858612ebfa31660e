"""N143: A partition heals even if each side has replaced all its links, if some node remembers the other side (PS2).

Two sites have three listeners each. The second has the first for its seeds. They are cut apart, and the second links up with itself.
Its own connections are then refused for 325 s, which is longer than newly lost peers have room of their own.
In the control they are not.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, make, need, say, until

FLAGS = ("--no-discovery", "--outbound", "2")
is_cut, has_own_links = False, False
first, second = ([Node(name, *FLAGS, listens=True) for _ in range(3)] for name in ("first", "second"))
across = [Proxy(lambda it=it: None if is_cut else it.address) for it in first]
within = [Proxy(lambda it=it: it.address if has_own_links else None) for it in second]
for node in first:
    node.start(*(it for it in first if it is not node))
for node in second:
    node.flags += [*across, *(way for way, it in zip(within, second) if it is not node)]
    node.start()


def have_all_links() -> bool:
    return all(it.status()["peers"]["outbound"] == 2 and it.is_ready() for it in first + second)


need(until(have_all_links))
time.sleep(5)
is_cut, has_own_links = True, True
for way in across:
    way.close()
time.sleep(15)
need(have_all_links(), "the links were not replaced")
if not CONTROL:
    has_own_links = False
    for way in within:
        way.close()
    time.sleep(325)
    has_own_links = True
    need(until(have_all_links, 60), "the links did not come back")
time.sleep(10)
second[0].pay(payment := make())
is_cut, began = False, time.time()
has_healed = until(lambda: first[0].holds(payment), 60, 0.5)
say(f"{time.time() - began:.0f} s after the heal the first site answers {first[0].get(payment)}")
say(f"all are ready: {have_all_links()}")
sys.exit(int(not has_healed))
