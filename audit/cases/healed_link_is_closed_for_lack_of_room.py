"""N146: A partition heals even if each side has replaced all its links, if some node remembers the other side (PS2).

Two sites have three listeners each. The second is linked with itself, until its own connections fail and it links to the first.
Then the sites are cut apart while its own connections come back. At the heal each node dials the first site, links, and closes
that link at once, since its own peers are the older. It never dials there again.

In the control the second site has not been linked with itself before.
"""

import signal
import sys
import time

from harness import CONTROL, Node, Proxy, make, need, say, until

FLAGS = ("--no-discovery", "--outbound", "2")
is_cut, has_own_links = False, True
first, second = ([Node(name, *FLAGS, listens=True) for _ in range(3)] for name in ("first", "second"))
across = [Proxy(lambda it=it: None if is_cut else it.address) for it in first]
within = [Proxy(lambda it=it: it.address if has_own_links else None) for it in second]


def have_all_links() -> bool:
    return all(it.status()["peers"]["outbound"] == 2 for it in first + second)


def write_seeds(node: Node, ways: list[Proxy]) -> str:
    file = node.log.with_suffix(".seeds")
    file.write_text("".join(f"{it.address}\n" for it in ways if it is not within[second.index(node)]))
    return str(file)


for node in first:
    node.start(*(it for it in first if it is not node))
for node in second:
    node.start("--seeds-file", write_seeds(node, across if CONTROL else within))
need(until(have_all_links))
has_own_links = False
for node in second:
    write_seeds(node, across + within)
    node.process.send_signal(signal.SIGHUP)
time.sleep(2)
for way in within:
    way.close()
time.sleep(5)
need(until(have_all_links), "the second site did not link to the first")
second[0].pay(earlier := make())
need(until(lambda: first[0].holds(earlier)), "the sites are not joined")
is_cut = True
for way in across:
    way.close()
time.sleep(1)
has_own_links = True
time.sleep(10)
need(until(have_all_links), "the links were not replaced")
second[0].pay(payment := make())
is_cut, began = False, time.time()
has_healed = until(lambda: first[0].holds(payment), 45, 0.5)
say(f"{time.time() - began:.0f} s after the heal the first site answers {first[0].get(payment)}")
say(f"ready: {[it.is_ready() for it in first + second]}")
sys.exit(int(not has_healed))
