"""Has both packages and the example ledger read a network in which one node has a gap. It needs what faults.py does."""

import json
import os
import subprocess
import sys

import packages
from harness import ROOT, Node, make, need, now, say, until

SOURCES = {
    "python": """
import json, sys, tidewire
nodes, to_ms = sys.argv[1].split(","), int(sys.argv[2])
follower = tidewire.Follower(nodes[1:], follow=False, gaps=True, patience=5)
count = sum(len(page.transactions) for page in follower)
digests = tidewire.comparable_digests(nodes, 0, to_ms)
ranges = lambda gaps: [[it.from_ms, it.to_ms] for it in gaps]
print(json.dumps([count, ranges(follower.gaps), [[it.count, it.sha256, ranges(it.gaps)] for it in digests]]))
""",
    "typescript": """
import { comparableDigests, Follower } from "tidewire";
const [nodes, toMs] = [process.argv[2].split(","), Number(process.argv[3])];
const follower = new Follower(nodes.slice(1), { follow: false, gaps: true, patienceMs: 5000 });
let count = 0;
for await (const page of follower) count += page.transactions.length;
const digests = await comparableDigests(nodes, 0, toMs);
const ranges = (gaps) => gaps.map((it) => [it.from_ms, it.to_ms]);
console.log(JSON.stringify([count, ranges(follower.gaps), digests.map((it) => [it.count, it.sha256, ranges(it.gaps)])]));
""",
}

lost_ms = now() - 70_000
first = Node("first", listens=True).start()
bereaved, other = Node("bereaved", first, listens=True), Node("other", first)
bereaved.start().stop()
(bereaved.folder / "debts.txt").write_text(f"{1:064x} - claimed {lost_ms // 64 + 1} {lost_ms // 64}?{lost_ms // 64 + 1}\n")
nodes = [bereaved.start(), first, other.start()]
need(until(lambda: all(it.is_ready() for it in nodes)))
payments = first.accept([make(created=lost_ms + it) for it in (-30_000, 0, 30_000)])
need(until(lambda: all(node.get(it) == 200 for node in nodes for it in payments)))
need(until(lambda: all(it.ask("/v1/digest?gaps=true")[0] == 200 for it in nodes)) and first.ask("/v1/digest")[0] == 503)


def is_the_gap(gaps: list[list[int]]) -> bool:
    return len(gaps) == 1 and gaps[0][0] <= lost_ms < gaps[0][1] <= gaps[0][0] + 16_384


verdicts = {}
for client in packages.languages():
    process, lines = packages.start(client, SOURCES, f"{bereaved.api},{first.api}", str(now()))
    need(until(lines, 60))
    count, gaps, (one, another) = json.loads("".join(lines()[0]))
    verdicts[f"{client} lists all, and names the gap"] = count == 3 and is_the_gap(gaps)
    verdicts[f"{client} compares all else"] = one == another and one[0] == 2 and is_the_gap(one[2])

ledger = [sys.executable, "examples/ledger.py", str(ROOT / "books"), "--no-follow", "--patience", "2"]
environment = os.environ | {"TIDEWIRE_API": first.api}
for flags, status in ((), 3), (("--gaps",), 4):
    done = subprocess.run([*ledger, *flags], env=environment, capture_output=True, text=True, timeout=60, check=False)
    verdicts[f"the ledger ends with {status} if given {flags}"] = done.returncode == status
for promise, is_kept in verdicts.items():
    say("kept:" if is_kept else "BROKEN:", promise)
sys.exit(not all(verdicts.values()))
