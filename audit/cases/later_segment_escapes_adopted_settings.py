"""W144: a segment that is put back while the node is stopped, with a number beyond the pool's newest, is not checked against adopted settings.

A backup is restored and adopts a `ttl` of 90 s. A later segment of the replaced pool is put back with the runbook's commands, before the start.
It holds a child that is 100 s younger than its parent. In the control the node is running when it is put back.
"""

from harness import *

node = Node("node").start()
node.pay(make())
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
for _ in range(int(os.environ.get("RUNS", 4))):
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
if CONTROL:
    node.start("--ttl", "90s")
RUNBOOK = """name=${file##*/}
cp --remove-destination "$file" "$pool/incoming" && chown --reference "$pool/format" "$pool/incoming" && sync "$pool/incoming" &&
    { ln "$pool/incoming" "$pool/${name%%[.-]*}.segment" 2>/dev/null && rm "$pool/incoming" ||
        mv "$pool/incoming" "$pool/${name%%[.-]*}-$(date +%s%N).quarantined"; }"""
subprocess.run(["bash", "-c", RUNBOOK], env={**os.environ, "file": str(file), "pool": str(node.pool)}, check=True)
if not CONTROL:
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
