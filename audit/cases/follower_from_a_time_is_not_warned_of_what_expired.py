"""W311: A follower that starts from a time skips what was admitted since and has expired, with no warning and status 0.

In the control it starts at the same place by a position, and is warned. The `ttl` is 10 s.
"""

import json
import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, now, until

node = Node("node", "--ttl", "10s", "--max-clock-error", "2s").start()


def call(*words: object) -> subprocess.CompletedProcess[str]:
    environment = {**os.environ, "TIDEWIRE_API": node.api, "PYTHONDONTWRITEBYTECODE": "1"}
    return subprocess.run([*map(str, words)], env=environment, capture_output=True, text=True, timeout=40, check=False)


WATCH: list[object] = [BINARY, "watch", "--no-follow"]
LEDGER: list[object] = [sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow"]
node.pay(make())
position = json.loads(call(*WATCH, "--json").stdout)["position"]
if CONTROL:
    call(*LEDGER)
time.sleep(0.1)
since_ms = now()
missed = node.pay(make())
time.sleep(9)
kept = node.pay(make())
need(until(lambda: node.get(missed) == 404, 20, 0.2))
is_broken = False
starts: list[list[object]] = [["--after", position], []] if CONTROL else [["--from", since_ms]] * 2
for name, command, start in zip(["watch", "ledger.py"], [WATCH, LEDGER], starts):
    done = call(*command, *start)
    need(missed not in done.stdout and (kept in done.stdout or done.returncode), f"{name} has given something else")
    print(f"{name} skipped a payment, ended with {done.returncode}, and said {done.stderr!r}")
    is_broken |= "expired" not in done.stderr
sys.exit(int(is_broken))
