"""Checks that every client must pass alike: the commands, which stand for the Rust client, and both packages.

    alike.py [--jobs N] [CHECK | CHECK:CLIENT]...

It needs `TIDEWIRE`, and audit/cases in `PYTHONPATH`. It tests the packages of the working directory. Without arguments it runs all.
"""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import copies
from once import CLIENTS

CHECKS = {it.__name__: it for module in (copies,) for it in module.CHECKS}


def run_apart(name: str) -> bool:
    command = [sys.executable, __file__, name]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    print(f"FAILED: {name}\n{done.stdout}" if done.returncode else f"kept: {name}", flush=True)
    return done.returncode == 0


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("--jobs", type=int, default=6)
parser.add_argument("names", nargs="*", default=list(CHECKS))
options = parser.parse_args()
names = [name for it in options.names for name in ([it] if ":" in it else [f"{it}:{client}" for client in CLIENTS])]
if len(names) == 1:
    check, client = names[0].split(":")
    sys.exit(not CHECKS[check](client))
with ThreadPoolExecutor(options.jobs) as pool:
    verdicts = list(pool.map(run_apart, names))
sys.exit(not all(verdicts))
