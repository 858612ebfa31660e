"""T97: Since L69's fix, a node whose clock is ahead stops deleting for a lifetime when one of its peers leaves, though the others go on telling it the time. Its pool fills, and payments stop arriving.

Its clock is 20 s ahead, and its five peers' differ by tenths of a second. The load takes two thirds of a pool. One peer is stopped. In the control it stays.
"""

from harness import *

FLAGS = ["--no-discovery", "--ttl", "40s", "--max-clock-error", "2s", "--max-pool-size", "16MiB"]
first = Node("peer", *FLAGS, listens=True).start()
peers = [first] + [Node("peer", *FLAGS, first, listens=True).set_clock_error(-100 * it).start() for it in range(1, 5)]
node = Node("node", *FLAGS).set_clock_error(20_000).start()
node.pay(make(created=now() + 20_000))
node.stop(), node.start(*peers)
size = lambda it: sum(segment.stat().st_size for segment in it.segments()) >> 10
batches, late = [], []
for second in range(100):
    batches.append(first.accept([make(size=2000) for _ in range(120)]))
    time.sleep(1)
    if second == 35 and not CONTROL:
        peers[-1].stop()
    if second >= 11 and not all(map(node.holds, batches[-11][:5])):
        need(all(map(peers[1].holds, batches[-11][:5])), "the others lack them too")
        late.append(second)
    if second % 10 == 9:
        say(f"it has {size(node)} KiB of segments, and a peer {size(peers[1])}")
say(f"the seconds in which it lacked what was accepted over 10 s before: {late}")
sys.exit(bool(late))
