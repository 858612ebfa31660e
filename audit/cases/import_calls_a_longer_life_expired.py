"""W260: a pool that does not record its `ttl` of 6 h is imported into a node of 2 h. That is no success."""

import shutil
from pathlib import Path

from harness import ROOT, Node, framed, make, need, now
from importing import run_import

source = Node("source", "--ttl", "6h").start()
results = source.json("/v1/imports", framed([make(created=now() - 3 * 3_600_000)]))["results"]
need(results[0]["code"] == "accepted", "the source did not take it")
source.kill()
bare = Path(shutil.copytree(source.pool, ROOT / "bare", ignore=shutil.ignore_patterns("*.label")))
node = Node("node").start()
# Nothing here confirms the clock, and only the `ttl` is to decide.
ttls: list[list[str]] = [[], ["--source-ttl", "6h"], ["--source-ttl", "2h"]]
outcomes = [run_import(bare, node, "--clock-is-right", *flags) for flags in ttls]
# What a pool records is not overruled by a shorter `ttl`.
outcomes.append(run_import(source.folder, node, "--clock-is-right", "--source-ttl", "2h"))
raise SystemExit(0 if [status for status, _ in outcomes] == [1, 1, 0, 1] and "--source-ttl" in outcomes[0][1] else 1)
