"""T1021. A hundred nodes with 32 links are offered ten times their load for 5 s. What they accept must arrive in 15 s at p99.

It runs on 6 cores, which carry the usual load, and tries three seeds. With --control there is no surge.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness import BINARY, CONTROL, ROOT, need, say

cores = sorted(os.sched_getaffinity(0))[-6:]
need(len(cores) == 6, "it needs 6 cores")
os.sched_setaffinity(0, cores)
scenario = Path(__file__).resolve().parents[2] / "scenarios/crowded-surge.toml"
for seed in (1, 2, 3):
    command = [Path(BINARY).with_name("tidewire-lab"), "testnet", scenario, "--seed", seed, "--data-dir", ROOT]
    report = subprocess.run([*map(str, command), *["--set=fault=[]"] * CONTROL], capture_output=True, text=True, check=False)
    verdicts = re.findall(r"(?m)^(?:kept|BROKEN) +(?:complete|delivery) .*", report.stdout)
    need(verdicts, report.stderr)
    say(*verdicts)
    if any(it.startswith("BROKEN") for it in verdicts):
        sys.exit(1)
