"""W166: a start that is refused for its settings has already salvaged by them, so the pool holds what is invalid under its own.

A file with a child that is 100 s younger than its parent is put back after a `ttl` of 90 s has been adopted. The child rightly stays in quarantine.
The node is then started once with the old `ttl`, and refuses. In the control there is no such start.
"""

from harness import *

node = Node("node").start()
parent = make(created=now() - 100_000)
child = make([parent])
others = node.accept([parent, child] + [make() for _ in range(20)])[2:]
node.stop()
node.start().pay(make())
time.sleep(2)
node.stop()
file = node.segments()[0].rename(ROOT / node.segments()[0].name)
need(subprocess.run([BINARY, "adopt", "--data-dir", node.folder, "--ttl", "90s"], capture_output=True).returncode == 0)
node.start("--ttl", "90s")
RUNBOOK = """name=${file##*/}
cp --remove-destination "$file" "$pool/incoming" && chown --reference "$pool/format" "$pool/incoming" && sync "$pool/incoming" &&
    { ln "$pool/incoming" "$pool/${name%%[.-]*}.segment" 2>/dev/null && rm "$pool/incoming" ||
        mv "$pool/incoming" "$pool/${name%%[.-]*}-$(date +%s%N).quarantined"; }"""
subprocess.run(["bash", "-c", RUNBOOK], env={**os.environ, "file": str(file), "pool": str(node.pool)}, check=True)
need(until(lambda: node.holds(others[0])), "it was not taken back")
time.sleep(2)
need(not node.holds(child), "the child was taken at once")
node.stop()
if not CONTROL:
    node.launch()
    need(node.process.wait() != 0 and "other settings" in node.log.read_text(), "the start was not refused")
peer = Node("peer", "--ttl", "90s", listens=True).start()
node.start("--ttl", "90s", peer)
time.sleep(5)
others += node.accept([make() for _ in range(20)])
until(lambda: all(map(peer.holds, others)) and node.is_ready() and peer.is_ready(), 40, 0.5)
held, verdict = sum(map(peer.holds, others)), peer.submit(child)
say(f"GET of the child: {node.get(child)}; the peer calls it {verdict}, and has {held} of {len(others)} valid payments; ready: {node.is_ready()}, {peer.is_ready()}")
sys.exit(1 if held < len(others) or verdict == "invalid" and node.holds(child) else 0)
