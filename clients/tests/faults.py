"""Runs all three clients through a table of faults, or through plans that are drawn from seeds.

    faults.py [--jobs N] [ROW | SEED]...

It needs `TIDEWIRE`, and audit/cases in `PYTHONPATH`. It tests the packages of the working directory. Without arguments it runs the table.
`TIDEWIRE_NODE` may name another release for the nodes.
"""

import argparse
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from world import Plan, World

TABLE = {
    "node_dies": Plan(["death"], patience_s=30, all_succeed=True),
    "node_restarts": Plan(["restart", "calm", "restart"], patience_s=30, all_succeed=True),
    "chain_dies_at_a_limit": Plan(["calm", "calm", "death"], "accepted", limit=40, patience_s=30, all_succeed=True),
    "burst_outlasts_the_patience": Plan(["burst"], limit=20, patience_s=8, all_succeed=True),
    "so_does_a_chain": Plan(["long_chain"], limit=20, patience_s=8, all_succeed=True),
    "spare_is_silent_at_a_limit": Plan(["silent_spare"], limit=30, patience_s=8, all_succeed=True),
    "tokens_are_refused": Plan(["refused_tokens"]),
    "outage_outlasts_the_patience": Plan(["outage"]),
    "and_ends_at_a_limit": Plan(["outage"], limit=40),
    "outage_outlasts_the_stamps": Plan(["outage"], max_clock_error_s=5),
}
STEPS = ["burst", "calm", "cut", "death", "long_chain", "outage", "refused_tokens", "restart", "silent_spare"]


def drawn(seed: int) -> Plan:
    draw = random.Random(seed)
    steps, until = draw.sample(STEPS, draw.randint(2, 4)), draw.choice(["relayed", "accepted"])
    return Plan(steps, until, draw.choice([None, 40, 100]), max_clock_error_s=draw.choice([5, 120, 120]))


def run_here(name: str) -> bool:
    plan, seed = (TABLE[name], 0) if name in TABLE else (drawn(int(name)), int(name))
    print(plan)
    breaches = World(plan, seed).run()
    print(*(f"BROKEN: {it}\n" for it in breaches), sep="", end="")
    return not breaches


def run_apart(name: str) -> bool:
    command = [sys.executable, __file__, name]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    print(f"FAILED: {name}\n{done.stdout}" if done.returncode else f"kept: {name}", flush=True)
    return done.returncode == 0


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("--jobs", type=int, default=6)
parser.add_argument("names", nargs="*", default=list(TABLE))
options = parser.parse_args()
if len(options.names) == 1:
    sys.exit(not run_here(options.names[0]))
with ThreadPoolExecutor(options.jobs) as pool:
    verdicts = list(pool.map(run_apart, options.names))
sys.exit(not all(verdicts))
