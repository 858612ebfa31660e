"""Checks that every client must pass alike: the commands, which stand for the Rust client, and both packages.

    alike.py [--jobs N] [CHECK | CHECK:CLIENT]...

It needs `TIDEWIRE`, and audit/cases in `PYTHONPATH`. It tests the packages of the working directory. Without arguments it runs all.
"""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import copies
import equals
import listings
import many_gaps
import paying
import signals
import stalls
from once import CLIENTS, PACKAGES

CHECKS = {it.__name__: it for module in (copies, equals, listings, many_gaps, paying, signals, stalls) for it in module.CHECKS}
# The commands cannot mix payloads with saved transactions, or endorse many. The tests of crates/client have those, and `submit` its own for signals.
FOR_PACKAGES = {it.__name__ for module in (equals, paying, signals) for it in module.FOR_PACKAGES}


def runs_of(name: str) -> list[str]:
    return [name] if ":" in name else [f"{name}:{it}" for it in (PACKAGES if name in FOR_PACKAGES else CLIENTS)]


def run_apart(name: str) -> bool:
    command = [sys.executable, __file__, name]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    print(f"FAILED: {name}\n{done.stdout}" if done.returncode else f"kept: {name}", flush=True)
    return done.returncode == 0


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("--jobs", type=int, default=6)
parser.add_argument("names", nargs="*", default=list(CHECKS))
options = parser.parse_args()
names = [run for name in options.names for run in runs_of(name)]
if len(names) == 1:
    check, client = names[0].split(":")
    sys.exit(not CHECKS[check](client))
with ThreadPoolExecutor(options.jobs) as pool:
    verdicts = list(pool.map(run_apart, names))
sys.exit(not all(verdicts))
