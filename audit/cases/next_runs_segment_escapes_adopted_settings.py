"""W156: The segment of the run that followed a backup escapes the adopted settings, if it is renamed into place before the start.

A backup is restored and adopts a `ttl` of 90 s. The segment holds a child that is 100 s younger than its parent. In the control one more run lies between the backup and that segment.
"""

from harness import *

node = Node("node").start()
node.pay(make())
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
for _ in range(CONTROL):
    node.start().pay(make())
    node.stop()
parent = make(created=now() - 100_000)
child = make([parent])
others = node.start().accept([parent, child] + [make() for _ in range(20)])[2:]
node.stop()
file = ROOT / "replaced" / node.segments()[-1].name
node.pool.rename(ROOT / "replaced")
(ROOT / "backup").rename(node.pool)
need(subprocess.run([BINARY, "adopt", "--data-dir", node.folder, "--ttl", "90s"], capture_output=True).returncode == 0)
shutil.copy(file, node.pool / "incoming")
(node.pool / "incoming").rename(node.pool / file.name)
node.start("--ttl", "90s")
need(until(lambda: node.holds(others[0])), "it was not taken back")
node.stop()
peer = Node("peer", "--ttl", "90s", listens=True).start()
node.start("--ttl", "90s", peer)
time.sleep(5)
others += node.accept([make() for _ in range(20)])
until(lambda: all(map(peer.holds, others)) and node.is_ready() and peer.is_ready(), 40, 0.5)
held, verdict = sum(map(peer.holds, others)), peer.submit(child)
say(f"GET of the child: {node.get(child)}; the peer calls it {verdict}, and has {held} of {len(others)} valid payments; ready: {node.is_ready()}, {peer.is_ready()}")
sys.exit(1 if held < len(others) or verdict == "invalid" and node.holds(child) else 0)
