"""T1900. All 150 nodes of a network with 32 links are killed under load, and start together. It must heal within 30 s.

It runs on 6 cores, which carry that load. With --control nobody is killed, and all must be delivered.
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
scenario = Path(__file__).resolve().parents[2] / "scenarios/common-restart.toml"
command = [Path(BINARY).with_name("tidewire-lab"), "testnet", scenario, "--seed", "1", "--data-dir", ROOT]
report = subprocess.run([*map(str, command), *["--set=fault=[]"] * CONTROL], capture_output=True, text=True, check=False)
verdicts = re.findall(r"(?m)^(kept|BROKEN) +(?:complete|heal) .*", report.stdout)
need(verdicts, report.stderr)
say(*re.findall(r"(?m)^(?:Links held|Fault|\w+ +complete) .*", report.stdout))
sys.exit("BROKEN" in verdicts)
