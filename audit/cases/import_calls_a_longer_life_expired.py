"""W260: a pool that does not record its `ttl` of 6 h is imported into a node of 2 h. The command must not exit with 0."""

import shutil
from pathlib import Path

from harness import ROOT, Node, framed, make, need, now
from importing import run_import

source = Node("source", "--ttl", "6h").start()
results = source.json("/v1/imports", framed([make(created=now() - 3 * 3_600_000)]))["results"]
need(results[0]["code"] == "accepted", "the source did not take it")
source.kill()
bare = Path(shutil.copytree(source.pool, ROOT / "bare", ignore=shutil.ignore_patterns("*.label")))
status, _ = run_import(bare, Node("node").start())
raise SystemExit(1 if status == 0 else 0)
