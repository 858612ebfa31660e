"""W129: the OKs are kept now, but the next start takes the rest of the copy for its own log, without the records that those OKs replaced.

As in L57's case, a backup is restored, the replaced folder's segment is copied over the running node's empty one, the node confirms a batch,
and is killed at once (with --stop, stopped). The copied segment holds one chain, and all payments have one size. In the control the node has 2 s before that.
"""

from harness import *

node = Node("node", listens=True).start()
node.accept([make() for _ in range(10)])
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
chain = [make()]
for _ in range(99):
    chain.append(make([chain[-1]]))
node.start().accept(chain)
node.stop()
file = ROOT / "replaced" / node.segments()[-1].name
node.pool.rename(ROOT / "replaced")
(ROOT / "backup").rename(node.pool)
node.start()
need((node.pool / file.name).stat().st_size == 0)
run(f"cp {file} {node.pool}/")
node.accept([make() for _ in range(5)])
time.sleep(2 if CONTROL else 0)
node.stop() if "--stop" in sys.argv else node.kill()
verdict = subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True).returncode
node.start()
time.sleep(7)
status, listing = node.ask("/v1/admissions?follow=false")
is_listed = lambda it: status == 200 and id_of(it).encode() in listing
orphans = [child for parent, child in zip(chain, chain[1:]) if is_listed(child) and not is_listed(parent)]
say(f"verify ends with {verdict}; the whole listing: {status}, with {len(orphans)} child whose parent it lacks; GET of that parent: {node.get(chain[4])}")
child = make([chain[-1]])
answer = node.submit(child)
say(f"a new child of the chain, whose first five are not held: {answer}")
if answer == "accepted":
    peer = Node("peer", node).start()
    say(f"it reaches a new peer within 35 s: {until(lambda: peer.holds(child), 35, 0.5)}; that is ready: {peer.is_ready()}")
sys.exit(1 if orphans or answer == "accepted" and not node.holds(chain[0]) else 0)
