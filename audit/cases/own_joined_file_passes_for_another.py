"""T109: Since W201's fix, a segment with a `.rest` whose own file merely cannot be opened is taken for replaced: false damage, and 503 until it can.

The node runs as `nobody`, so the case needs root. A segment has been cut short and mended, so it has a `.rest`. While the node runs, that same file is given to root, with mode 600.
In the control the segment was never cut, and is given to root likewise.
"""

from harness import *

need(os.getuid() == 0, "it needs root")
NOBODY, node = dict(user=65534, group=65534), Node("node")
os.chmod(ROOT, 0o755), node.folder.mkdir(), os.chown(node.folder, 65534, 65534)
node.start(**NOBODY).accept([make() for _ in range(300)])
node.stop(), node.start(**NOBODY).pay(make()), time.sleep(2), node.stop()
segment = node.segments()[0]
CONTROL or os.truncate(segment, 60_000)
node.start(**NOBODY), time.sleep(3), node.stop(), node.start(**NOBODY)
need(CONTROL or list(node.pool.glob("*.rest")), "it has no rest")
need(until(lambda: node.get(make()) == 404))
os.chown(segment, 0, 0), segment.chmod(0o600)
time.sleep(20)
status, damage = node.get(make()), node.status()["damage_found"]
say(f"an absent ID gets {status}; damage found: {damage}")
sys.exit(status != 404 or damage > 0)
