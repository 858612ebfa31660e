"""W201: L79's own case still denies: a backup that the node may not open is renamed over a mended segment, and is not noticed while it runs.

The node runs as `nobody`, so the case needs root. Damage takes one payment of a lone node. Root copies the backup into `pool` and renames
it into place, but leaves out the `chown`. Beyond the 5 s in which it looks, the node must serve the payment or answer 503.
In the control the file is given to the node's user. With --free the name is free, which the fix handles.
"""

from harness import *

need(os.getuid() == 0, "it needs root")
NOBODY, node = dict(user=65534, group=65534), Node("node")
os.chmod(ROOT, 0o755), node.folder.mkdir(), os.chown(node.folder, 65534, 65534)
payments = node.start(**NOBODY).accept([make() for _ in range(300)])
node.stop(), node.start(**NOBODY).pay(make()), time.sleep(2), node.stop()
segment = node.segments()[0]
backup = segment.read_bytes()
segment.unlink() if "--free" in sys.argv else node.damage(payments[5])
node.start(**NOBODY).get(payments[5])
need(until(lambda: node.get(payments[5]) == 404, 15, 0.2))
time.sleep(1)
logged, incoming = len(node.log.read_text()), node.pool / "incoming"
incoming.write_bytes(backup), incoming.chmod(0o644)
CONTROL and os.chown(incoming, 65534, 65534)
incoming.rename(segment)
time.sleep(20)
status = node.get(payments[5])
say(f"20 s later: {status}; logged since: {node.log.read_text()[logged:]!r}")
node.stop(), node.launch(**NOBODY), time.sleep(2)
say("the next start:", "runs" if node.process.poll() is None else node.log.read_text().splitlines()[-1])
sys.exit(status == 404)
