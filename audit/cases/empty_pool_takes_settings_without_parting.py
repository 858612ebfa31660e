"""W156: an empty pool takes other settings without `adopt`, and so is not parted from its copies. A segment of a copy then escapes those settings.

The backup is of a pool that held nothing. It is restored, and started with a `ttl` of 90 s, which an empty pool simply takes. After a stop, the last segment of the replaced pool is put back as the runbook says.
It holds a child that is 100 s younger than its parent. In the control the restored pool adopts the `ttl` before that start.
"""

from harness import *

node = Node("node", "--max-pool-size", "16MiB").start()
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
node.start()
count = len(node.segments())
while len(node.segments()) == count:
    node.pay(make(size=20_000))
parent = make(created=now() - 100_000)
child = make([parent])
others = node.accept([parent, child] + [make() for _ in range(20)])[2:]
node.stop()
file = ROOT / "replaced" / node.segments()[-1].name
node.pool.rename(ROOT / "replaced")
(ROOT / "backup").rename(node.pool)
if CONTROL:
    need(subprocess.run([BINARY, "adopt", "--data-dir", node.folder, "--ttl", "90s"], capture_output=True).returncode == 0)
node.start("--ttl", "90s").pay(make())
node.stop()
RUNBOOK = """name=${file##*/}
cp --remove-destination "$file" "$pool/incoming" && chown --reference "$pool/format" "$pool/incoming" && sync "$pool/incoming" &&
    { ln "$pool/incoming" "$pool/${name%%[.-]*}.segment" 2>/dev/null && rm "$pool/incoming" ||
        mv "$pool/incoming" "$pool/${name%%[.-]*}-$(date +%s%N).quarantined"; }"""
subprocess.run(["bash", "-c", RUNBOOK], env={**os.environ, "file": str(file), "pool": str(node.pool)}, check=True)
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
