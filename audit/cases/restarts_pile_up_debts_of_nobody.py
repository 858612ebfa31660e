"""T91: Faults cost only time. When they are over, and every peer is back, a node gives 404s and digests again.

Each run, and each link, adds its own debts for the same peers. Beyond 64 + 64, the oldest are joined into one of NOBODY
(or STRANGERS), which no peer can settle. So all stamps stay unproven until they expire, two hours later.

By default, a node with 32 outbound peers has a full pool. It is restarted cleanly three times, and then given more room.
With --seed, a listener with 100 diallers is killed once while it catches up. All its diallers then refuse too.
With --control there is only one such restart, or no such kill.
"""

from harness import *


def holds(node):
    return node.status().get("transactions", 0)


if "--seed" in sys.argv:
    node = Node("seed", listens=True).start()
    peers = [Node(f"dialler{at}", "--no-discovery", node).start() for at in range(100)]
    need(until(lambda: all(it.is_ready() for it in peers), 60))
    node.kill()
    for peer in peers:
        peer.accept([make(created=now() - 100 * at) for at in range(10)])
    total = 1000
    time.sleep(4)
    node.start()
    for _ in range(0 if CONTROL else 1):
        until(lambda: node.status()["peers"]["inbound"] >= 95, 15)
        time.sleep(0.3)
        node.kill()
        say(f"killed, with {len(node.recorded_gaps())} debts")
        node.start()
else:
    peers = []
    for at in range(32):
        peers.append(Node(f"peer{at}", "--no-discovery", *peers[(at - 1) // 3 :][:1], listens=True).start())
    node = Node("small", "--no-discovery", *peers).start("--max-pool-size", "16MiB")
    need(until(lambda: all(it.is_ready() for it in [*peers, node]), 60))
    for _ in range(40):
        peers[0].accept([make(size=10_000) for _ in range(50)])
        time.sleep(0.25)
    total = 2000
    time.sleep(6)
    need(holds(node) < total, "the pool did not fill")
    for _ in range(1 if CONTROL else 3):
        node.stop()
        node.start("--max-pool-size", "16MiB")
        time.sleep(8)
        say(f"restarted, with {len(node.recorded_gaps())} debts")
    node.stop()
    node.start()

need(until(lambda: all(holds(it) == total for it in [*peers, node]), 90, 0.5), "not all has arrived")
say("all nodes hold everything, and all peers are linked")
is_kept = until(lambda: node.ask("/v1/digest")[0] == 200, 75, 0.5)
say(f"ready: {node.is_ready()}, digest: {node.ask('/v1/digest')[0]}, a payment that nobody made: {node.get(make())}")
say(f"peers that refuse a digest: {sum(it.ask('/v1/digest')[0] != 200 for it in peers)} of {len(peers)}")
say("debts:", [it[:8] + it[64:120] for it in node.recorded_gaps()[:3]])
sys.exit(0 if is_kept else 1)
