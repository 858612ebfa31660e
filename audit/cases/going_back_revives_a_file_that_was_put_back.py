"""W197: going back to 0.1.0 gives a file that was put back its old place in the log, and after the next upgrade children precede their parents.

A stopped node loses both its segments, one with parents and the newest with their children, and fetches all from its peer. The newest file is put back as
the runbook says. Nothing is in quarantine, so the node may go back to $TIDEWIRE_OLD, and is upgraded again. A whole listing must give parents first,
and a follower that had read as far as the parents must be given the children. With --control it is only restarted.
"""

from harness import *

RUNBOOK = """name=${file##*/}
cp --remove-destination "$file" "$pool/incoming" && chown --reference "$pool/format" "$pool/incoming" && sync "$pool/incoming" &&
    { ln "$pool/incoming" "$pool/${name%%[.-]*}.segment" 2>/dev/null && rm "$pool/incoming" ||
        mv "$pool/incoming" "$pool/${name%%[.-]*}-$(date +%s%N).quarantined"; }"""


def count_early(when):
    answers = []
    need(until(lambda: answers.append(node.ask("/v1/admissions?follow=false")) or answers[-1][0] == 200, 40, 0.2))
    ids = [json.loads(it)["id"] for it in answers[-1][1].splitlines() if it]
    early = sum(ids.index(id_of(child)) < ids.index(id_of(parent)) for parent, child in zip(parents, children))
    say(f"{when}: {len(ids)} lines, and {early} of 100 children come before their parents")
    return early


peer = Node("peer", listens=True).start()
node = Node("node", peer)
parents = node.start().accept([make() for _ in range(100)])
node.stop()
children = node.start().accept([make([it]) for it in parents])
need(until(lambda: all(map(peer.holds, children))))
node.stop()
file = [it.rename(ROOT / it.name) for it in node.segments()][-1]

node.start()
need(until(lambda: node.is_ready() and all(map(node.holds, children))), "it did not fetch them again")
subprocess.run(["bash", "-c", RUNBOOK], env={**os.environ, "file": str(file), "pool": str(node.pool)}, check=True)
time.sleep(8)
need(not count_early("with the file put back"))
lines = [json.loads(it) for it in node.ask("/v1/admissions?follow=false")[1].splitlines() if it]
read = list(itertools.takewhile(lambda it: it["id"] not in set(map(id_of, children)), lines))
node.stop()
need(not list(node.pool.glob("*.quarantined")), "the runbook forbids going back")

node.program = BINARY if CONTROL else os.environ["TIDEWIRE_OLD"]
need(until(node.start().is_ready))
time.sleep(3)
count_early("after a restart" if CONTROL else "under 0.1.0")
node.stop()
node.program = BINARY
node.start()
time.sleep(8)
early = count_early("under this release again")
status, given = node.ask(f"/v1/admissions?follow=false&after={read[-1]['cursor']}")
need(status == 200)
skipped = sum(id_of(it).encode() not in given for it in children)
say(f"the follower skips {skipped} of 100")
sys.exit(1 if early or skipped else 0)
