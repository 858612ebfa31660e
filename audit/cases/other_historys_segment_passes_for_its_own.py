"""W193: a segment from another backup, put back as the runbook says while the node is stopped, passes for the one that has gone.

A folder is backed up, goes on, and is restored from that backup, so both histories have a segment with the same number. The restored
node's goes missing, and the other is put back. A follower must be given its payments, and no child may be listed before its parent.
With --control the node is started before the file is put back.
"""

from harness import *

RUNBOOK = """name=${file##*/}
cp --remove-destination "$file" "$pool/incoming" && chown --reference "$pool/format" "$pool/incoming" && sync "$pool/incoming" &&
    { ln "$pool/incoming" "$pool/${name%%[.-]*}.segment" 2>/dev/null && rm "$pool/incoming" ||
        mv "$pool/incoming" "$pool/${name%%[.-]*}-$(date +%s%N).quarantined"; }"""


def run_with(transactions, *flags):
    node.start(*flags).accept(transactions)
    time.sleep(1.5)
    return transactions


def listing(query=""):
    answer = []
    need(until(lambda: answer.append(node.ask(f"/v1/admissions?follow=false{query}")) or answer[-1][0] == 200, 40, 0.2))
    return [it for it in map(json.loads, filter(None, answer[-1][1].splitlines())) if "id" in it]


node, peer = Node("node"), Node("peer", listens=True).start()
run_with([make()]), node.stop()
shutil.copytree(node.folder, ROOT / "backup")
earlier = run_with([make() for _ in range(50)])
node.stop(), run_with([make()]), node.stop()
file = next(it for it in node.segments() if earlier[0] in it.read_bytes())
node.folder.rename(ROOT / "replaced")
(ROOT / "backup").rename(node.folder)

parents = run_with([make() for _ in range(100)], peer)
node.stop()
children = run_with([make([it]) for it in parents], peer)
need(until(lambda: all(map(peer.holds, children))))
cursor = listing()[-1]["cursor"]
node.stop()
need(parents[0] in file.read_bytes(), "the two segments have different numbers")
file.unlink()

node.log.write_text("")
if CONTROL:
    node.start(peer)
environment = {**os.environ, "file": str(ROOT / "replaced/pool" / file.name), "pool": str(node.pool)}
subprocess.run(["bash", "-c", RUNBOOK], env=environment, check=True)
if not CONTROL:
    say("verify:", subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True, text=True).stdout[:60].strip())
    node.start(peer)
need(until(lambda: node.is_ready() and all(map(node.holds, earlier + parents)), 40, 0.2), "not all came back")
time.sleep(6)
given = {it["id"] for it in listing(f"&after={cursor}")}
skipped = sum(id_of(it) not in given for it in earlier)
places = {it["id"]: at for at, it in enumerate(listing())}
early = sum(places[id_of(child)] < places[id_of(parent)] for parent, child in zip(parents, children))
say(f"the follower skips {skipped} of 50; {early} of 100 children are listed before their parents; damage found: {node.status()['damage_found']}")
sys.exit(1 if skipped or early else 0)
